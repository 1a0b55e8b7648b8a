package dev.bobbin.coordinator.log;

import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.core.io.FileSync;
import dev.bobbin.core.serialization.RecordCodec;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshot files. A snapshot is written beside Ratis's directory and moved into it when it is synced. An unsynced copy of
 * the latest one stays beside the directory, to restore a damaged file from. No encoded snapshot is ever held in the heap.
 */
final class SnapshotStore extends SimpleStateMachineStorage {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);

    /** A snapshot that is synced but not yet published. */
    record Draft(TermIndex lastEntry, MD5Hash digest) {}

    private record SnapshotFile(Path path, MD5Hash digest, long sizeBytes) {}

    private final Path draftFile;
    private final Path draftCopyFile;
    private final Path copyFile;
    private boolean hasOldSnapshots;
    private volatile boolean knownEmpty;
    private volatile @Nullable SnapshotFile latestFile;

    SnapshotStore(Path draftFile) {
        this.draftFile = draftFile;
        draftCopyFile = draftFile.resolveSibling("snapshot-draft-copy");
        copyFile = draftFile.resolveSibling("snapshot-copy");
    }

    Draft writeDraft(TermIndex lastEntry, ClusterState.Snapshot snapshot) throws IOException {
        try (OutputStream output = Files.newOutputStream(draftFile)) {
            RecordCodec.encodeTo(output, snapshot);
        }
        FileSync.sync(draftFile);
        tryCopy(draftFile, draftCopyFile);
        return new Draft(lastEntry, MD5FileUtil.computeMd5ForFile(draftFile.toFile()));
    }

    void publish(Draft draft) throws IOException {
        File file =
                getSnapshotFile(draft.lastEntry().getTerm(), draft.lastEntry().getIndex());
        MD5FileUtil.saveMD5File(file, draft.digest());
        Files.move(draftFile, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
        FileSync.sync(Objects.requireNonNull(file.toPath().getParent()));
        updateLatestSnapshot(
                new SingleFileSnapshotInfo(new FileInfo(file.toPath(), draft.digest()), draft.lastEntry()));
        hasOldSnapshots = true;
        knownEmpty = false;
        latestFile = new SnapshotFile(file.toPath(), draft.digest(), file.length());
        if (Files.exists(draftCopyFile)) {
            Files.move(draftCopyFile, copyFile, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    ClusterState.Snapshot read(SingleFileSnapshotInfo snapshot) throws IOException {
        Path file = snapshot.getFile().getPath();
        MD5Hash digest = snapshot.getFile().getFileDigest();
        if (!matchesDigest(file, digest)) {
            throw new IOException("Snapshot " + file + " does not match its digest");
        }
        tryCopy(file, copyFile);
        latestFile = new SnapshotFile(file, digest, Files.size(file));
        try (InputStream input = Files.newInputStream(file)) {
            return RecordCodec.decodeFrom(input, ClusterState.Snapshot.class);
        }
    }

    long getLatestSizeBytes() {
        SnapshotFile file = latestFile;
        return file == null ? 0 : file.sizeBytes();
    }

    void restoreIfDamaged() throws IOException {
        SnapshotFile file = latestFile;
        if (file != null && !matchesDigest(file.path(), file.digest()) && matchesDigest(copyFile, file.digest())) {
            LOG.warn("Restoring the damaged snapshot {} from {}", file.path(), copyFile);
            Files.copy(copyFile, file.path(), StandardCopyOption.REPLACE_EXISTING);
            FileSync.sync(file.path());
        }
    }

    private static boolean matchesDigest(Path file, MD5Hash digest) throws IOException {
        return Files.exists(file)
                && MD5FileUtil.computeMd5ForFile(file.toFile()).equals(digest);
    }

    /** The copy is optional, so a disk without room for it must not prevent the snapshot, which frees log segments. */
    private static void tryCopy(Path source, Path target) throws IOException {
        try {
            Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException e) {
            LOG.warn("Cannot copy {} to {}: {}", source, target, e.toString());
            Files.deleteIfExists(target);
        }
    }

    /** Ratis calls this for every entry that it sends or receives, and without a snapshot it would list the directory each time. */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return knownEmpty ? null : super.getLatestSnapshot();
    }

    @Override
    public synchronized @Nullable SingleFileSnapshotInfo loadLatestSnapshot() {
        SingleFileSnapshotInfo snapshot = super.loadLatestSnapshot();
        knownEmpty = snapshot == null;
        return snapshot;
    }

    /** Ratis calls this whenever it offers to take a snapshot, which is after every entry. */
    @Override
    public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
        if (hasOldSnapshots) {
            hasOldSnapshots = false;
            super.cleanupOldSnapshots(policy);
        }
    }
}
