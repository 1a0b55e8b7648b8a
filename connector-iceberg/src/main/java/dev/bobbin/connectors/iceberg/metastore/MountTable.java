package dev.bobbin.connectors.iceberg.metastore;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Compares the mounts that a machine declares with those that it has.
 *
 * @param declaredFile and {@code mountedFile} have the format of fstab(5)
 * @param unitDirectory has systemd's mount units
 * @param autofsFile has the format of auto.master(5)
 */
record MountTable(Path declaredFile, Path unitDirectory, Path autofsFile, Path mountedFile) {
    static final MountTable SYSTEM = new MountTable(
            Path.of("/etc/fstab"),
            Path.of("/etc/systemd/system"),
            Path.of("/etc/auto.master"),
            Path.of("/proc/self/mounts"));
    private static final Pattern UNIT_MOUNT_POINT = Pattern.compile("(?m)^\\s*Where\\s*=\\s*(/.*?)\\s*$");
    private static final Pattern AUTOFS_MOUNT_POINT = Pattern.compile("(?m)^\\s*(/\\S+)");

    /** Returns a declared mount point at or above {@code directory} on which nothing is mounted. */
    Optional<Path> findMissingMount(Path directory) throws IOException {
        if (!Files.isReadable(mountedFile)) {
            return Optional.empty();
        }
        Path realDirectory = resolveLinks(directory.toAbsolutePath());
        List<Path> mounted = readMountPoints(mountedFile);
        for (Path declared : listDeclaredMountPoints()) {
            Path mountPoint = resolveLinks(declared);
            if (mountPoint.getParent() != null
                    && realDirectory.startsWith(mountPoint)
                    && !mounted.contains(mountPoint)) {
                return Optional.of(declared);
            }
        }
        return Optional.empty();
    }

    private List<Path> listDeclaredMountPoints() throws IOException {
        List<Path> mountPoints = readMountPoints(declaredFile);
        mountPoints.addAll(findPaths(autofsFile, AUTOFS_MOUNT_POINT));
        if (Files.isReadable(unitDirectory)) {
            try (DirectoryStream<Path> units = Files.newDirectoryStream(unitDirectory, "*.mount")) {
                for (Path unit : units) {
                    mountPoints.addAll(findPaths(unit, UNIT_MOUNT_POINT));
                }
            }
        }
        return mountPoints;
    }

    private static List<Path> findPaths(Path file, Pattern pattern) throws IOException {
        return pattern.matcher(readText(file))
                .results()
                .map(match -> Path.of(match.group(1)))
                .toList();
    }

    private static String readText(Path file) throws IOException {
        return Files.isReadable(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
    }

    private static List<Path> readMountPoints(Path file) throws IOException {
        List<Path> mountPoints = new ArrayList<>();
        for (String line : readText(file).lines().toList()) {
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
