package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.adoption.ExternalFile;
import dev.bobbin.connectors.iceberg.adoption.ImportMappings;
import dev.bobbin.connectors.iceberg.deletion.GarbageRecorder;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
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

    /** Like {@link #appendFiles}, for imported files. Tasks have written only the rows of the copied ones. */
    CommitDecision appendExternalFiles(
            QualifiedName name, @Nullable TableMetadata base, TableMetadata start, List<ExternalFile> externalFiles) {
        if (WrittenFile.countChangedRows(files)
                != externalFiles.stream()
                        .mapToLong(ExternalFile::copiedRowCount)
                        .sum()) {
            throw new BobbinException(
                    StandardErrorCode.TRANSACTION_CONFLICT,
                    "The source changed during the statement: its files have other row counts");
        }
        SetMultimap<Integer, String> spellings = Multimaps.synchronizedSetMultimap(TreeMultimap.create());
        List<DataFile> dataFiles;
        try {
            dataFiles = ExternalFile.describeFiles(
                    garbage.storage(),
                    externalFiles.stream().filter(file -> !file.isCopied()).toList(),
                    start,
                    schema -> ImportMappings.collectSpellings(
                            schema, start.schema().asStruct(), spellings));
        } catch (BobbinException e) {
            throw e.getFailure().retryable()
                    ? e
                    : new BobbinException(
                            StandardErrorCode.TRANSACTION_CONFLICT,
                            "The source changed during the statement: " + e.getMessage(),
                            e);
        }
        StagedTable staged = new StagedTable(
                name, ImportMappings.addSpellings(ImportMappings.ensureMapping(start), spellings), newFiles);
        AppendFiles append = staged.getTable().newAppend();
        dataFiles.forEach(append::appendFile);
        files.forEach(file -> append.appendFile(file.toDataFile(start.spec())));
        return staged.addSnapshot(
                append,
                base,
                key,
                ChangeOutcome.ofRows(
                        dataFiles.stream().mapToLong(DataFile::recordCount).sum() + WrittenFile.countChangedRows(files),
                        WrittenFile.computeDigest(files)));
    }

    ChangeOutcome getOutcome() {
        return ChangeOutcome.ofRows(WrittenFile.countChangedRows(files), WrittenFile.computeDigest(files));
    }
}
