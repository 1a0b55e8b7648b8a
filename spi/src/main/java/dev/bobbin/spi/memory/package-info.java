/** A catalog whose tables are batches in memory. */
package dev.bobbin.spi.memory;
