/** Decides which of a table's files may be deleted, and deletes them. */
package dev.bobbin.connectors.iceberg.deletion;
