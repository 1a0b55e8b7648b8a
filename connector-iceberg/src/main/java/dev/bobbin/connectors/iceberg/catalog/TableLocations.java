package dev.bobbin.connectors.iceberg.catalog;

import dev.bobbin.connectors.iceberg.change.CommitMarkers;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.OutageRetry;
import java.time.Duration;
import java.util.regex.Pattern;

/** Keeps the location that a statement names away from files that the access rules do not cover. */
record TableLocations(FileStorage storage, String root) {
    /** The files of a dropped table are deleted just after its statement has ended. */
    private static final OutageRetry DROP_WAIT = new OutageRetry(Duration.ofSeconds(2));

    /** Matches a path below the root that is in the catalog's log, or among the files of any table. */
    private static final Pattern RESERVED_PATH =
            Pattern.compile("(?is)catalog-log.*|.*/(data|metadata)(/.*)?|.*-[0-9a-f]{32}/.*");

    /** Returns {@code requested} in the spelling of {@code root}. */
    String checkLocation(String requested) {
        String prefix = IcebergLocations.normalize(root) + "/";
        String normalized = IcebergLocations.normalize(requested);
        if (!normalized.startsWith(prefix)) {
            throw createError(requested, "is not below " + root);
        }
        String path = normalized.substring(prefix.length());
        if (RESERVED_PATH.matcher(path).matches()) {
            throw createError(requested, "could be inside another table's directory or the catalog's log");
        }
        String location = root + "/" + path;
        return DROP_WAIT.call(
                failure -> Failure.from(failure).hasCode(StandardErrorCode.INVALID_TABLE_PROPERTY), () -> {
                    if (!storage.listAllFiles(location).keySet().stream()
                            .allMatch(file -> CommitMarkers.isMarker(file) || file.endsWith("/"))) {
                        throw createError(requested, "is not empty");
                    }
                    return location;
                });
    }

    static BobbinException createError(String location, String problem) {
        return new BobbinException(
                StandardErrorCode.INVALID_TABLE_PROPERTY, "The location %s %s".formatted(location, problem));
    }
}
