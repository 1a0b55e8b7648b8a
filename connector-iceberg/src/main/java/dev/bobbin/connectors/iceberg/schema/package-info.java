/** Converts between SQL definitions and the metadata of Iceberg tables and views. */
package dev.bobbin.connectors.iceberg.schema;
