package dev.bobbin.filesystem;

import com.google.common.collect.ImmutableSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FileEntry#version} of local files. That of a listed file includes its status change time, because a replacement can keep
 * the size and the modification time. A copy on another host has another one.
 */
public final class LocalFileVersions {
    /** Equal in all processes of one host. */
    public static final String HOST_ID = Integer.toHexString(readHostId().hashCode());

    /** The file systems whose clients all see the server's status change time. */
    private static final ImmutableSet<String> NETWORK_FILE_SYSTEM_TYPES =
            ImmutableSet.of("nfs", "nfs4", "lustre", "ceph", "gpfs");

    private static final String SEPARATOR = ":";

    private LocalFileVersions() {}

    public static boolean isOnNetworkFileSystem(Path path) {
        try {
            return NETWORK_FILE_SYSTEM_TYPES.contains(Files.getFileStore(path).type());
        } catch (IOException _) {
            // A chroot can hide the mount table. Treating the files as copies is always correct.
            return false;
        }
    }

    /** Returns the current version of this host's copy of a file that another host has listed. It keeps the size and modification time. */
    public static FileEntry describeLocalCopy(FileEntry listed) {
        try {
            return new FileEntry(
                    listed.location(),
                    listed.sizeBytes(),
                    listed.version().substring(0, listed.version().indexOf(SEPARATOR) + 1)
                            + readChangeTimeNanos(
                                    LocalStorage.findPath(listed.location()).orElseThrow()));
        } catch (IOException e) {
            throw LocalStorage.createReadError(listed, e);
        }
    }

    static String getVersion(BasicFileAttributes attributes) {
        return Long.toString(attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    }

    static String readListedVersion(Path path, BasicFileAttributes attributes) throws IOException {
        return getVersion(attributes) + SEPARATOR + readChangeTimeNanos(path);
    }

    /** Returns whether the file at {@code path}, which has {@code attributes}, still has {@code version}. */
    static boolean hasVersion(Path path, BasicFileAttributes attributes, String version) throws IOException {
        return version.isEmpty()
                || version.equals(
                        version.contains(SEPARATOR) ? readListedVersion(path, attributes) : getVersion(attributes));
    }

    private static long readChangeTimeNanos(Path path) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime")).to(TimeUnit.NANOSECONDS);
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
