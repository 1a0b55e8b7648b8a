/** The stream in which a table lists its splits. */
package dev.bobbin.spi.split;
