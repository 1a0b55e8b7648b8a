package dev.bobbin.connectors.iceberg;

import dev.bobbin.filesystem.FileStorage;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** File access through which the Iceberg library can delete any file, unlike {@link StorageFileIo}. */
public final class OtherEngineFileIo implements FileIO {
    private final transient FileStorage storage;
    private final StorageFileIo files;

    public OtherEngineFileIo(FileStorage storage) {
        this.storage = storage;
        files = new StorageFileIo(storage);
    }

    @Override
    public InputFile newInputFile(String location) {
        return files.newInputFile(location);
    }

    @Override
    public InputFile newInputFile(String location, long sizeBytes) {
        return files.newInputFile(location, sizeBytes);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return files.newOutputFile(location);
    }

    @Override
    public void deleteFile(String location) {
        storage.deleteFiles(List.of(location));
    }

    @Override
    public Map<String, String> properties() {
        return files.properties();
    }
}
