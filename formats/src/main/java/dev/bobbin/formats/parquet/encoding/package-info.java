/** Decodes the values and levels of one Parquet page. */
package dev.bobbin.formats.parquet.encoding;
