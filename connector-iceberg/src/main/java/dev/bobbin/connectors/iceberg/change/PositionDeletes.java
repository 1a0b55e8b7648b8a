package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.ListMultimap;
import dev.bobbin.connectors.iceberg.writer.RowChangeWriter;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.spi.io.ParallelLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.util.ContentFileUtil;

/** Adds the delete files that tasks wrote, by the location of their data file, to a snapshot. */
record PositionDeletes(
        CommitAttempt attempt, TableMetadata base, FileStates dataFiles, ListMultimap<String, WrittenFile> written) {
    private static final int FIRST_VECTOR_FORMAT_VERSION = 3;

    void addTo(RowDelta delta, String directory) {
        if (base.formatVersion() >= FIRST_VECTOR_FORMAT_VERSION) {
            addVectors(delta, directory);
            return;
        }
        // Each writer has checked only its own positions for duplicates.
        var _ = ParallelLoader.loadAll(
                written.keySet().stream()
                        .filter(location -> written.get(location).size() > 1)
                        .toList(),
                location -> loadNewPositions(location).cardinality());
        written.keySet().forEach(location -> getDeleteFiles(location).forEach(delta::addDeletes));
    }

    /** Returns whether the only change of a data file since {@code original} is that positions other than these were deleted. */
    boolean hasLostOnlyOtherRows(FileStates original, String location) {
        FileScanTask before = original.tasks().get(location);
        FileScanTask after = dataFiles.tasks().get(location);
        if (before == null
                || after == null
                || Stream.concat(before.deletes().stream(), after.deletes().stream())
                        .anyMatch(file -> file.content() == FileContent.EQUALITY_DELETES)) {
            return false;
        }
        PositionDeleteIndex union = attempt.reader().loadPositions(after.file(), after.deletes());
        PositionDeleteIndex ownPositions = loadNewPositions(location);
        long expectedCount = union.cardinality() + ownPositions.cardinality();
        union.merge(ownPositions);
        if (union.cardinality() != expectedCount) {
            return false;
        }
        // A rollback can restore rows that the statement has not read.
        union.merge(attempt.reader().loadPositions(before.file(), before.deletes()));
        return union.cardinality() == expectedCount;
    }

    /** A data file can have only one deletion vector, which replaces all its earlier position deletes. */
    private void addVectors(RowDelta delta, String directory) {
        // Clean-up keeps only the tasks' files in the change's directory, so this file is beside it.
        String vectorLocation = directory + "-" + UUID.randomUUID() + ".puffin";
        List<FileScanTask> tasks =
                written.keySet().stream().map(dataFiles::getTask).toList();
        Iterator<PositionDeleteIndex> vectors = ParallelLoader.loadAll(tasks, task -> {
                    PositionDeleteIndex positions = loadNewPositions(task.file().location());
                    positions.merge(attempt.reader().loadPositions(task.file(), task.deletes()));
                    return positions;
                })
                .iterator();
        BaseDVFileWriter writer = new BaseDVFileWriter(
                () -> attempt.newFiles().newOutputFile(vectorLocation), _ -> PositionDeleteIndex.empty());
        try (writer) {
            for (FileScanTask task : tasks) {
                writer.delete(
                        task.file().location(),
                        vectors.next(),
                        base.spec(task.file().specId()),
                        task.partition());
                task.deletes().stream().filter(ContentFileUtil::isFileScoped).forEach(delta::removeDeletes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        writer.result().deleteFiles().forEach(delta::addDeletes);
    }

    private PositionDeleteIndex loadNewPositions(String location) {
        List<DeleteFile> files = getDeleteFiles(location);
        PositionDeleteIndex positions =
                attempt.reader().loadPositions(dataFiles.getTask(location).file(), files);
        if (positions.cardinality()
                < files.stream().mapToLong(DeleteFile::recordCount).sum()) {
            throw RowChangeWriter.createMultipleMatchesError();
        }
        return positions;
    }

    private List<DeleteFile> getDeleteFiles(String location) {
        DataFile dataFile = dataFiles.getTask(location).file();
        return written.get(location).stream()
                .map(file -> file.toDeleteFile(base.spec(dataFile.specId()), dataFile))
                .toList();
    }
}
