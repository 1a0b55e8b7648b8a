package dev.bobbin.worker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.execution.task.SpillSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Limits the spill files of all attempts of a worker together. Over the limit, an attempt that holds at least the average of
 * those that spill fails, so an attempt with a small spill survives a neighbor that spills without end.
 */
final class SpillQuota {
    private final Path rootDirectory;
    private final long limitBytes;

    @GuardedBy("this")
    private long totalBytes;

    @GuardedBy("this")
    private int holderCount;

    private volatile long freeDiskBytes;

    SpillQuota(Path rootDirectory, long limitBytes) {
        this.rootDirectory = rootDirectory;
        this.limitBytes = limitBytes;
    }

    /** Blocks while the disk is stalled, so the heartbeats' thread must not call it. */
    void measureFreeDisk() {
        freeDiskBytes = rootDirectory.toFile().getUsableSpace();
    }

    long getFreeDiskBytes() {
        return freeDiskBytes;
    }

    Account openAccount(AttemptId attemptId) {
        return new Account(attemptId);
    }

    /** The spill files of one morsel, or of the output of one attempt. Closing it deletes them. */
    final class Account implements SpillSpace, AutoCloseable {
        private final AttemptId attemptId;
        private @Nullable Path directory;
        private long usedBytes;

        private Account(AttemptId attemptId) {
            this.attemptId = attemptId;
        }

        @Override
        public Path getDirectory() {
            if (directory == null) {
                try {
                    directory = Files.createTempDirectory(Files.createDirectories(rootDirectory), attemptId + "-");
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
            return directory;
        }

        /** For data that need not be spilled. It is refused above half of the limit, so that the operators keep the rest. */
        boolean tryReserve(long sizeBytes) {
            synchronized (SpillQuota.this) {
                boolean fits = totalBytes + sizeBytes <= limitBytes / 2;
                addUsedBytes(fits ? sizeBytes : 0);
                return fits;
            }
        }

        @Override
        public void addUsedBytes(long sizeBytes) {
            synchronized (SpillQuota.this) {
                holderCount += Long.signum(usedBytes + sizeBytes) - Long.signum(usedBytes);
                usedBytes += sizeBytes;
                totalBytes += sizeBytes;
                if (sizeBytes > 0 && totalBytes > limitBytes && usedBytes * holderCount >= totalBytes) {
                    throw new BobbinException(
                            WorkerErrorCode.EXCEEDED_SPILL_LIMIT,
                            "Attempt %s has %d bytes of spill files, and its worker exceeds %s of %d bytes"
                                    .formatted(attemptId, usedBytes, WorkerConfig.MAX_SPILL_SIZE.name(), limitBytes));
                }
            }
        }

        @Override
        public void close() throws IOException {
            addUsedBytes(-usedBytes);
            if (directory != null) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }
}
