/** The bytes of Parquet pages: buffers, decompression, and the errors of invalid input. */
package dev.bobbin.formats.parquet.page;
