package dev.bobbin.connectors.iceberg;

/** A REST catalog reports that it cannot parse a metadata file. The message is the server's, so it may quote credentials. */
public final class InvalidMetadataException extends RuntimeException {
    public InvalidMetadataException(String message) {
        super(message);
    }
}
