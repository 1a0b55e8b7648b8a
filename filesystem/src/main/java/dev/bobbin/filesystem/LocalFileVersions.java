package dev.bobbin.filesystem;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FileEntry#version} of local files. That of a listed file includes its status change time, because a replacement can keep
 * the size and the modification time. Another host compares that part only on a network file system, since it may have a copy otherwise.
 * It also refuses a file whose status has changed since its own first scan for the query, which needs no other host's clock.
 */
public final class LocalFileVersions {
    private static final String HOST_TAG =
            "@" + Integer.toHexString(readHostId().hashCode()) + ":";

    /** The file systems whose clients all see the server's status change time. */
    private static final ImmutableSet<String> NETWORK_FILE_SYSTEM_TYPES =
            ImmutableSet.of("nfs", "nfs4", "lustre", "ceph", "gpfs");

    private static final char SCAN_START_SEPARATOR = '#';

    private LocalFileVersions() {}

    /** Returns {@code file} with a version that any change after {@code startEpochNanos} of this host's clock ends, if it is local. */
    public static FileEntry addScanStart(FileEntry file, long startEpochNanos) {
        return LocalStorage.isLocalLocation(file.location())
                ? new FileEntry(
                        file.location(), file.sizeBytes(), file.version() + SCAN_START_SEPARATOR + startEpochNanos)
                : file;
    }

    /** Reverts {@link #addScanStart}. */
    public static FileEntry removeScanStart(FileEntry file) {
        int index = file.version().indexOf(SCAN_START_SEPARATOR);
        return index >= 0 && LocalStorage.isLocalLocation(file.location())
                ? new FileEntry(
                        file.location(), file.sizeBytes(), file.version().substring(0, index))
                : file;
    }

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
        int index = version.indexOf(SCAN_START_SEPARATOR);
        if (index >= 0) {
            String listedVersion = version.substring(0, index);
            return hasVersion(path, attributes, listedVersion, sharedFileSystemTypes)
                    && !hasChangedSince(path, listedVersion, Long.parseLong(version.substring(index + 1)));
        }
        if (!version.contains("@")) {
            return version.isEmpty() || version.equals(getVersion(attributes));
        }
        return version.startsWith(getVersion(attributes) + "@")
                && (version.endsWith(":" + readChangeTimeNanos(path))
                        || !(version.contains(HOST_TAG)
                                || sharedFileSystemTypes.contains(
                                        Files.getFileStore(path).type())));
    }

    /** The listed status change time, or one in the future, may be that of another clock. */
    private static boolean hasChangedSince(Path path, String listedVersion, long startEpochNanos) throws IOException {
        long changeTimeNanos = readChangeTimeNanos(path);
        return changeTimeNanos > startEpochNanos
                && !listedVersion.endsWith(":" + changeTimeNanos)
                && !Instant.EPOCH.plusNanos(changeTimeNanos).isAfter(Instant.now());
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
