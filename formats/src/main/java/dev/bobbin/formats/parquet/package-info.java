/** Reads Parquet footers, and row groups as batches of columns. */
package dev.bobbin.formats.parquet;
