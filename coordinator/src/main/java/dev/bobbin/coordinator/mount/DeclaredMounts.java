package dev.bobbin.coordinator.mount;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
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
 * @param unitDirectory has systemd's mount units
 */
record DeclaredMounts(Path declarations, Path unitDirectory, Path activeMounts) {
    static final DeclaredMounts SYSTEM =
            new DeclaredMounts(Path.of("/etc/fstab"), Path.of("/etc/systemd/system"), Path.of("/proc/self/mounts"));

    private static final Logger LOG = LoggerFactory.getLogger(DeclaredMounts.class);
    private static final Pattern MOUNT_POINT = Pattern.compile("(?m)^[ \\t]*[^#\\s]\\S*[ \\t]+(/\\S*)");
    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");
    private static final Pattern UNIT_MOUNT_POINT = Pattern.compile("(?m)^[ \\t]*Where[ \\t]*=[ \\t]*(/.*?)[ \\t]*$");

    /** Throws if {@code path} belongs on a file system that is declared and not mounted. */
    void checkMounted(Path path) {
        checkDeclarations(path, declarations, MOUNT_POINT);
        try (DirectoryStream<Path> units = Files.newDirectoryStream(unitDirectory, "*.mount")) {
            units.forEach(unit -> checkDeclarations(path, unit, UNIT_MOUNT_POINT));
        } catch (IOException e) {
            LOG.debug("Cannot list the mount units in {}: {}", unitDirectory, e.toString());
        }
    }

    private void checkDeclarations(Path path, Path file, Pattern mountPointPattern) {
        findMissingMount(path, file, mountPointPattern).ifPresent(mountPoint -> {
            throw new BobbinException(
                    ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE,
                    "This coordinator finds no catalog at %s, and has not mounted %s. Mount it, or remove it from %s to start an empty catalog there"
                            .formatted(path, mountPoint, file));
        });
    }

    /** A mount at or below the declared one covers {@code path} too. */
    private Optional<Path> findMissingMount(Path path, Path file, Pattern mountPointPattern) {
        try {
            Path realPath = resolveLinks(path.toAbsolutePath());
            List<Path> active = readMountPoints(activeMounts, MOUNT_POINT);
            for (Path declared : readMountPoints(file, mountPointPattern)) {
                // An active mount point has no links, and an access to it would wait for an unrelated file server.
                Path mountPoint = active.contains(declared) ? declared : resolveLinks(declared);
                if (mountPoint.getNameCount() > 0
                        && realPath.startsWith(mountPoint)
                        && active.stream()
                                .filter(realPath::startsWith)
                                .noneMatch(mounted -> mounted.startsWith(mountPoint))) {
                    return Optional.of(declared);
                }
            }
        } catch (IOException | InvalidPathException e) {
            LOG.debug("Cannot compare {} with the mounts in {}: {}", path, file, e.toString());
        }
        return Optional.empty();
    }

    private static Path resolveLinks(Path path) throws IOException {
        Path parent = path.getParent();
        return parent == null || Files.exists(path)
                ? path.toRealPath()
                : resolveLinks(parent).resolve(path.getFileName());
    }

    /** Unlike {@link Files#readString}, it tolerates a comment in another encoding. */
    private static List<Path> readMountPoints(Path file, Pattern mountPointPattern) throws IOException {
        return mountPointPattern
                .matcher(new String(Files.readAllBytes(file), UTF_8))
                .results()
                .map(line -> Path.of(OCTAL_ESCAPE
                        .matcher(line.group(1))
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(escape.group().translateEscapes()))))
                .toList();
    }
}
