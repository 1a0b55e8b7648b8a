package dev.bobbin.connectors.iceberg.metastore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Compares the mounts that a machine declares with those that it has.
 *
 * @param declaredFile and {@code mountedFile} have the format of fstab(5)
 */
record MountTable(Path declaredFile, Path mountedFile) {
    static final MountTable SYSTEM = new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

    /** Returns a declared mount point at or above {@code directory} on which nothing is mounted. */
    Optional<Path> findMissingMount(Path directory) throws IOException {
        if (!Files.isReadable(declaredFile) || !Files.isReadable(mountedFile)) {
            return Optional.empty();
        }
        Path realDirectory = resolveLinks(directory.toAbsolutePath());
        List<Path> mounted = readMountPoints(mountedFile);
        for (Path declared : readMountPoints(declaredFile)) {
            Path mountPoint = resolveLinks(declared);
            if (mountPoint.getParent() != null
                    && realDirectory.startsWith(mountPoint)
                    && !mounted.contains(mountPoint)) {
                return Optional.of(declared);
            }
        }
        return Optional.empty();
    }

    private static List<Path> readMountPoints(Path file) throws IOException {
        List<Path> mountPoints = new ArrayList<>();
        for (String line : new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .lines()
                .toList()) {
            List<String> fields =
                    Splitter.on(CharMatcher.anyOf(" \t")).omitEmptyStrings().splitToList(line);
            if (fields.size() > 1
                    && !fields.getFirst().startsWith("#")
                    && fields.get(1).startsWith("/")) {
                mountPoints.add(Path.of(fields.get(1)
                        .replace("\\040", " ")
                        .replace("\\011", "\t")
                        .replace("\\134", "\\")));
            }
        }
        return mountPoints;
    }

    private static Path resolveLinks(Path path) throws IOException {
        return Files.exists(path)
                ? path.toRealPath()
                : resolveLinks(requireNonNull(path.getParent())).resolve(path.getFileName());
    }
}
