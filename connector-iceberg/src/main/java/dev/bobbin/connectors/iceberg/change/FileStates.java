package dev.bobbin.connectors.iceberg.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.jspecify.annotations.Nullable;

/** Data files of one snapshot with their delete files, by location. Two snapshots have the same rows in files of equal state. */
record FileStates(Map<String, FileScanTask> tasks) {
    static FileStates read(SplitReader reader, TableMetadata table, @Nullable Snapshot snapshot, Expression filter) {
        Map<String, FileScanTask> tasks = new HashMap<>();
        reader.createScanner(SnapshotDescriptor.of(table, snapshot, table.schema()))
                .forEachFile(filter, false, task -> tasks.put(task.file().location(), task));
        return new FileStates(tasks);
    }

    FileScanTask getTask(String location) {
        return requireNonNull(tasks.get(location), location);
    }

    /** Returns a hash of those of {@code locations} that the snapshot has, and of their delete files. */
    String computeDigest(Collection<String> locations) {
        Hasher hasher = Hashing.sha256().newHasher();
        locations.stream().filter(tasks::containsKey).sorted().forEach(location -> {
            hasher.putString(location + "\n", UTF_8);
            getTask(location).deletes().stream()
                    .map(file -> " " + file.location() + "\n")
                    .sorted()
                    .forEach(line -> hasher.putString(line, UTF_8));
        });
        return hasher.hash().toString();
    }

    /**
     * Returns whether the rows of {@code locations} have the IDs that they have in {@code original}. The first commit in format version 3
     * assigns IDs to the existing files, whose rows a task has then read without them.
     */
    boolean hasSameRowIds(FileStates original, Collection<String> locations) {
        return locations.stream()
                .allMatch(location -> Objects.equals(
                        getTask(location).file().firstRowId(),
                        original.getTask(location).file().firstRowId()));
    }
}
