/** Writes Parquet files from batches. */
package dev.bobbin.formats.parquet.write;
