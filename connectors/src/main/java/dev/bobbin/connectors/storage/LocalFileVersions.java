package dev.bobbin.connectors.storage;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FileEntry#version} of local files. That of a listed file includes its status change time, because a replacement can keep
 * the size and the modification time. Another host compares that part only on a network file system, since it may have a copy otherwise.
 */
final class LocalFileVersions {
    private static final String HOST_TAG =
            "@" + Integer.toHexString(readHostId().hashCode()) + ":";

    /** The file systems whose clients all see the server's status change time. */
    private static final ImmutableSet<String> NETWORK_FILE_SYSTEM_TYPES =
            ImmutableSet.of("nfs", "nfs4", "lustre", "ceph", "gpfs");

    private LocalFileVersions() {}

    static String getVersion(BasicFileAttributes attributes) {
        return Long.toString(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    }

    static String readListedVersion(Path path, BasicFileAttributes attributes) throws IOException {
        return getVersion(attributes) + HOST_TAG + readChangeTimeNanos(path);
    }

    private static long readChangeTimeNanos(Path path) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    /** Returns whether the file at {@code path}, which has {@code attributes}, still has {@code version}. */
    static boolean hasVersion(Path path, BasicFileAttributes attributes, String version) throws IOException {
        return hasVersion(path, attributes, version, NETWORK_FILE_SYSTEM_TYPES);
    }

    static boolean hasVersion(
            Path path, BasicFileAttributes attributes, String version, Set<String> sharedFileSystemTypes)
            throws IOException {
        if (!version.contains("@")) {
            return version.isEmpty() || version.equals(getVersion(attributes));
        }
        return version.startsWith(getVersion(attributes) + "@")
                && (version.endsWith(":" + readChangeTimeNanos(path))
                        || !(version.contains(HOST_TAG)
                                || sharedFileSystemTypes.contains(
                                        Files.getFileStore(path).type())));
    }

    /** The host name tells containers apart, and the boot ID hosts of one name. Without them, each process counts as a host. */
    private static String readHostId() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).getFirst()
                    + Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                            .getFirst();
        } catch (IOException _) {
            return UUID.randomUUID().toString();
        }
    }
}
