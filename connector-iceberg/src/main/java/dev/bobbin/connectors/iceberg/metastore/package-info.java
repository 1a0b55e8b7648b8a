/** Maps names to table metadata, in a directory, a JDBC database or a REST catalog. */
package dev.bobbin.connectors.iceberg.metastore;
