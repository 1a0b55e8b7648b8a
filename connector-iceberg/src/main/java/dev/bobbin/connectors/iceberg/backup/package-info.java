/** Copies a catalog while it is written. */
package dev.bobbin.connectors.iceberg.backup;
