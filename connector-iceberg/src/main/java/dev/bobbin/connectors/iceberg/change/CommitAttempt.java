package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import java.util.List;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one attempt to commit a change.
 *
 * @param files the data files of the winning task attempts
 * @param newFiles records the metadata files that this attempt writes
 */
public record CommitAttempt(
        String key,
        List<WrittenFile> files,
        Metastore metastore,
        SplitReader reader,
        StorageFileIo newFiles,
        GarbageRecorder garbage) {
    /** Returns the update from {@code base} to {@code start} with one more snapshot, which adds the files. */
    CommitDecision appendFiles(
            QualifiedName name, @Nullable TableMetadata base, TableMetadata start, PartitionSpec spec) {
        StagedTable staged = new StagedTable(name, start, newFiles);
        AppendFiles append = staged.getTable().newAppend();
        files.forEach(file -> append.appendFile(file.toDataFile(spec)));
        return staged.addSnapshot(append, base, key, getOutcome());
    }

    ChangeOutcome getOutcome() {
        return ChangeOutcome.ofRows(WrittenFile.countChangedRows(files), WrittenFile.computeDigest(files));
    }
}
