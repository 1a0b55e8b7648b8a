package dev.bobbin.filesystem;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;

/**
 * One version of a file.
 *
 * @param location an absolute path or a URI
 * @param version the {@linkplain LocalFileVersions times of a local file} or the ETag; empty for a file that by contract never changes
 */
public record FileEntry(String location, long sizeBytes, String version) {
    public BobbinException createMissingError(Throwable cause) {
        return new BobbinException(
                ConnectorErrorCode.FILE_MISSING, "File %s does not exist".formatted(location), cause);
    }

    public BobbinException createChangedError() {
        return new BobbinException(
                ConnectorErrorCode.FILE_CHANGED,
                version.isEmpty()
                        ? "File %s does not have the %d bytes that its table records for it, or was overwritten during the query"
                                .formatted(location, sizeBytes)
                        : "File %s changed or was removed after the query listed it".formatted(location));
    }
}
