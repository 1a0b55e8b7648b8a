package dev.bobbin.spool.node;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.config.ConfigurationException;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.core.io.FileSync;
import dev.bobbin.core.serialization.Format;
import dev.bobbin.spool.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files {@code identity} and {@code term} of a spool node. A damaged one counts as missing. */
final class NodeMetadata {
    private static final Pattern IDENTITY =
            Pattern.compile("format=(\\d{1,9})\nincarnation=(\\d{1,18})(?:\ncluster=(.*))?");
    private static final Pattern IDENTITY_WITHOUT_CHECKSUM = Pattern.compile("format=1\nincarnation=\\d+\n");

    /** Incarnations appear in JSON, where only integers below this are exact. */
    private static final long INCARNATION_BOUND = 1L << 53;

    private final Path directory;
    private final ChecksummedFile identityFile;
    private final ChecksummedFile termFile;

    @GuardedBy("this")
    private LogPosition savedPosition = LogPosition.INITIAL;

    NodeMetadata(Path directory) {
        this.directory = directory.toAbsolutePath();
        this.identityFile = new ChecksummedFile(directory.resolve("identity"));
        this.termFile = new ChecksummedFile(directory.resolve("term"));
    }

    /** Returns the stored incarnation, and stores a new one if there is none. It refuses a directory of another cluster. */
    long loadIncarnation(String clusterId) throws IOException {
        String stored = identityFile.readUnverified();
        Optional<String> identity =
                IDENTITY_WITHOUT_CHECKSUM.matcher(stored).matches() ? Optional.of(stored.strip()) : identityFile.read();
        if (identity.isEmpty()) {
            return createIncarnation(clusterId);
        }
        Matcher matcher = IDENTITY.matcher(identity.get());
        String version = matcher.lookingAt() ? matcher.group(1) : "unknown";
        if (!version.equals(String.valueOf(Format.SPOOL_STORAGE.getVersion()))) {
            throw new ConfigurationException(
                    "%s has %s version %s, expected %d; empty the directory to start as a new node"
                            .formatted(
                                    directory,
                                    Format.SPOOL_STORAGE.getName(),
                                    version,
                                    Format.SPOOL_STORAGE.getVersion()));
        }
        if (!clusterId.equals(matcher.group(3))) {
            throw new ConfigurationException(
                    "%s belongs to cluster %s, but node.cluster is %s; empty the directory to start as a new node"
                            .formatted(directory, matcher.group(3), clusterId));
        }
        return Long.parseLong(matcher.group(2));
    }

    /** Returns the position that was saved last. The file then exists, so that a full disk cannot prevent a later save. */
    synchronized LogPosition loadLogPosition() throws IOException {
        Optional<String> stored = termFile.read();
        if (stored.isEmpty()) {
            writeLogPosition(LogPosition.INITIAL);
        } else {
            List<Long> fields = Splitter.on(' ')
                    .splitToStream(stored.get())
                    .map(Long::parseLong)
                    .toList();
            savedPosition = new LogPosition(fields.get(0), fields.get(1), fields.get(2));
        }
        return savedPosition;
    }

    /** Does nothing unless {@code position} is higher than the saved one. */
    synchronized void saveLogPosition(LogPosition position) throws IOException {
        if (position.compareTo(savedPosition) > 0) {
            writeLogPosition(position);
        }
    }

    /** The fields have a fixed width, so that a write never changes the size of the file. */
    @GuardedBy("this")
    private void writeLogPosition(LogPosition position) throws IOException {
        termFile.write(String.format(
                Locale.ROOT, "%019d %019d %019d", position.logId(), position.term(), position.sequence()));
        savedPosition = position;
    }

    private long createIncarnation(String clusterId) throws IOException {
        // The position may be from another cluster, which the missing identity would have named.
        Files.deleteIfExists(termFile.path());
        long incarnation = new SecureRandom().nextLong(1, INCARNATION_BOUND);
        identityFile.write("format=%d\nincarnation=%d\ncluster=%s"
                .formatted(Format.SPOOL_STORAGE.getVersion(), incarnation, clusterId));
        for (Path ancestor = directory.getParent();
                ancestor != null && Files.isWritable(ancestor);
                ancestor = ancestor.getParent()) {
            FileSync.sync(ancestor);
        }
        return incarnation;
    }
}
