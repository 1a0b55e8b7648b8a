package dev.bobbin.coordinator.mount;

import dev.bobbin.connectors.ConnectorErrorCode;
import dev.bobbin.core.error.BobbinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the file systems that a machine declares with those that it has mounted.
 *
 * @param declarations a file in the format of {@code /etc/fstab}, as is {@code activeMounts}
 */
record DeclaredMounts(Path declarations, Path activeMounts) {
    static final DeclaredMounts SYSTEM = new DeclaredMounts(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

    private static final Logger LOG = LoggerFactory.getLogger(DeclaredMounts.class);
    private static final Pattern MOUNT_POINT = Pattern.compile("(?m)^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S*)");
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

    /** Throws if {@code path} belongs on a file system that is declared and not mounted. */
    void checkMounted(Path path) {
        findMissingMount(path).ifPresent(mountPoint -> {
            throw new BobbinException(
                    ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE,
                    "This coordinator finds no catalog at %s, and has not mounted %s. Mount it, or remove it from %s to start an empty catalog there"
                            .formatted(path, mountPoint, declarations));
        });
    }

    /** A mount at or below the declared one covers {@code path} too. */
    private Optional<Path> findMissingMount(Path path) {
        try {
            Path realPath = resolveLinks(path.toAbsolutePath());
            List<Path> active = readMountPoints(activeMounts, realPath);
            return readMountPoints(declarations, realPath).stream()
                    .filter(declared -> declared.getNameCount() > 0
                            && active.stream().noneMatch(mounted -> mounted.startsWith(declared)))
                    .findFirst();
        } catch (IOException | InvalidPathException e) {
            LOG.debug("Cannot compare {} with the declared mounts: {}", path, e.toString());
            return Optional.empty();
        }
    }

    private static Path resolveLinks(Path path) throws IOException {
        Path parent = path.getParent();
        return parent == null || Files.exists(path)
                ? path.toRealPath()
                : resolveLinks(parent).resolve(path.getFileName());
    }

    /** Returns the mount points in {@code table} that are {@code path} or its ancestors. */
    private static List<Path> readMountPoints(Path table, Path path) throws IOException {
        return MOUNT_POINT
                .matcher(Files.readString(table))
                .results()
                .map(line -> Path.of(OCTAL_ESCAPE
                        .matcher(line.group(1))
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(escape.group().translateEscapes()))))
                .filter(path::startsWith)
                .toList();
    }
}
