package dev.bobbin.spi.write;

/**
 * A client's name for one load of a table, by which a statement that it submits again is recognized.
 *
 * @param keyDigest a hexadecimal hash of the user and the key
 * @param statementDigest a hexadecimal hash of the statement and its parameters
 * @param contextDigest a hexadecimal hash of what else decides the statement's meaning, such as the schemas of its tables
 */
public record ClientKey(String keyDigest, String statementDigest, String contextDigest) {}
