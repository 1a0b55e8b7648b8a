package dev.bobbin.filesystem;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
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

    private static final String SEPARATOR = ":";

    private LocalFileVersions() {}

    /**
     * Returns when the location of {@code file} last got other content, by this host's clock. That includes the replacement of a link
     * or a directory above it, which changes the status of both that entry and its parent.
     */
    public static long readChangeEpochMillis(FileEntry file) {
        Path path = LocalStorage.findPath(file.location()).orElseThrow();
        try {
            long changeNanos = readChangeTimeNanos(path);
            for (Path parent = path.getParent(); parent != null; path = parent, parent = parent.getParent()) {
                long entryNanos = readChangeTimeNanos(path, LinkOption.NOFOLLOW_LINKS);
                // A new file sets both times of its directory, and a rename of the directory only one.
                if (Files.isSymbolicLink(path)
                        || entryNanos != Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS)) {
                    changeNanos = Math.max(changeNanos, Math.min(entryNanos, readChangeTimeNanos(parent)));
                }
            }
            return TimeUnit.NANOSECONDS.toMillis(changeNanos);
        } catch (IOException e) {
            throw LocalStorage.createReadError(file, e);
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

    /** Like {@link FileStorage#describeFile}, but a local file has the version that a listing gives it. */
    public static FileEntry describeListedFile(FileStorage storage, String location) {
        FileEntry file = storage.describeFile(location);
        return LocalStorage.isLocalLocation(location)
                ? describeLocalCopy(new FileEntry(location, file.sizeBytes(), file.version() + SEPARATOR))
                : file;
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

    /** Returns whether a local file with {@code attributes} differs from {@code listed} at most in its status change time. */
    static boolean mayBeCopy(FileEntry listed, BasicFileAttributes attributes) {
        return attributes.size() == listed.sizeBytes()
                && listed.version().startsWith(getVersion(attributes) + SEPARATOR);
    }

    private static long readChangeTimeNanos(Path path, LinkOption... options) throws IOException {
        return ((FileTime) Files.getAttribute(path, "unix:ctime", options)).to(TimeUnit.NANOSECONDS);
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
