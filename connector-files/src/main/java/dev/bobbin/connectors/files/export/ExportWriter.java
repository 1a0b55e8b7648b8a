package dev.bobbin.connectors.files.export;

import com.google.common.collect.Lists;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.filesystem.PendingFiles;
import dev.bobbin.spi.write.TableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes one attempt's rows to the staging directory, in files of a bounded size. */
final class ExportWriter implements TableWriter {
    /** An object store copies such a file within the timeout of one request. */
    private static final long TARGET_FILE_BYTES = 256 << 20;

    private record OpenFile(String location, OutputFile output, ExportFormat.FileEncoder encoder) {}

    private final FileStorage storage;
    private final Export export;
    private final ExportFormat format;
    private final long memoryLimitBytes;
    private final PendingFiles pendingFiles;
    private final List<StagedFile> finishedFiles = new ArrayList<>();
    private @Nullable OpenFile openFile;
    private long openRowCount;
    private long finishedBytes;

    ExportWriter(FileStorage storage, Export export, long memoryLimitBytes) {
        this.storage = storage;
        this.memoryLimitBytes = memoryLimitBytes / 4 * 3;
        this.export = export;
        format = export.createFormat();
        pendingFiles = new PendingFiles(memoryLimitBytes / 4);
    }

    @Override
    public void append(Batch batch) {
        if (openFile == null && finishedFiles.isEmpty()) {
            export.markRunning(storage);
        }
        OpenFile file = openFile == null ? startFile() : openFile;
        file.encoder().append(batch);
        openRowCount += batch.rowCount();
        if (file.encoder().getSizeBytes() >= TARGET_FILE_BYTES) {
            finishFile(file);
        }
    }

    @Override
    public long getWrittenBytes() {
        return finishedBytes + (openFile == null ? 0 : openFile.encoder().getSizeBytes());
    }

    @Override
    public List<byte[]> finish() {
        if (openFile != null) {
            finishFile(openFile);
        }
        pendingFiles.awaitAll();
        return finishedFiles.stream().map(RecordCodec::encode).toList();
    }

    @Override
    public void abort() {
        pendingFiles.abandonAll();
        if (openFile != null) {
            openFile.output().close();
            openFile = null;
        }
        storage.deleteFiles(Lists.transform(finishedFiles, StagedFile::location));
    }

    /** Returns the location of a file that has only the names of the columns. */
    String writeEmptyFile() {
        String location = startFile().location();
        var _ = finish();
        return location;
    }

    private OpenFile startFile() {
        String location = export.getStagedPrefix() + UUID.randomUUID();
        OutputFile output = storage.createFile(location);
        openFile = new OpenFile(location, output, format.createEncoder(output, memoryLimitBytes));
        openRowCount = 0;
        return openFile;
    }

    private void finishFile(OpenFile file) {
        file.encoder().finish();
        finishedBytes += file.encoder().getSizeBytes();
        finishedFiles.add(new StagedFile(file.location(), openRowCount));
        openFile = null;
        pendingFiles.add(file.output());
    }
}
