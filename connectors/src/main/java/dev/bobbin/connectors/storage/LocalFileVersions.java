package dev.bobbin.connectors.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FileEntry#version} of local files. That of a listed file includes its status change time, because a replacement can keep
 * the size and the modification time. Only the host that listed the file compares that part, since others may have a copy.
 */
final class LocalFileVersions {
    private static final String HOST_TAG =
            "@" + Integer.toHexString(readHostId().hashCode()) + ":";

    private LocalFileVersions() {}

    static String getVersion(BasicFileAttributes attributes) {
        return Long.toString(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    }

    static String readListedVersion(Path path, BasicFileAttributes attributes) throws IOException {
        FileTime changeTime = (FileTime) Files.getAttribute(path, "unix:ctime");
        return getVersion(attributes) + HOST_TAG + changeTime.to(TimeUnit.NANOSECONDS);
    }

    /** Returns whether the file at {@code path}, which has {@code attributes}, still has {@code version}. */
    static boolean hasVersion(Path path, BasicFileAttributes attributes, String version) throws IOException {
        if (version.contains(HOST_TAG)) {
            return version.equals(readListedVersion(path, attributes));
        }
        return version.isEmpty() || (version + "@").startsWith(getVersion(attributes) + "@");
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
