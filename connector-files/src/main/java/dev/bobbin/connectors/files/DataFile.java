package dev.bobbin.connectors.files;

/**
 * A file of a directory table, as a split names it.
 *
 * @param path relative to the table's directory
 */
record DataFile(String path, long sizeBytes, String version) {}
