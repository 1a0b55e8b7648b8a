package dev.bobbin.connectors.files;

/**
 * A table's SQL name and its directory.
 *
 * @param directory relative to the catalog's root
 */
record TablePath(String schema, String table, String directory) {}
