/** Writes one task attempt's data and delete files. */
package dev.bobbin.connectors.iceberg.writer;
