package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Resolves the symbolic links in local directories, so that two paths of one file compare as equal. It is not thread-safe. */
final class RealLocations {
    private final Map<String, String> directories = new HashMap<>();

    String resolveFile(String location) {
        String normalized = IcebergLocations.normalize(location);
        return resolveDirectory(IcebergLocations.getParent(normalized)) + "/"
                + IcebergLocations.getFileName(normalized);
    }

    String resolveDirectory(String directory) {
        return directories.computeIfAbsent(IcebergLocations.normalize(directory), RealLocations::followLinks);
    }

    boolean overlaps(String first, String second) {
        return IcebergLocations.isInside(resolveDirectory(first), resolveDirectory(second))
                || IcebergLocations.isInside(resolveDirectory(second), resolveDirectory(first));
    }

    /** The part of the path that is missing or inaccessible stays as it is. */
    private static String followLinks(String directory) {
        if (!directory.startsWith("/")) {
            return directory;
        }
        try {
            return Path.of(directory).toRealPath().toString();
        } catch (IOException | InvalidPathException e) {
            return followLinks(IcebergLocations.getParent(directory)) + "/" + IcebergLocations.getFileName(directory);
        }
    }
}
