/** The files catalog: turns a directory of Parquet, CSV or JSON Lines files into a table, its columns and its splits. */
package dev.bobbin.connectors.files;
