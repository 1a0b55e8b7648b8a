/** Maps Parquet types to SQL types, and converts stored values to them. */
package dev.bobbin.formats.parquet.type;
