package dev.bobbin.connectors.iceberg;

import com.google.common.base.Suppliers;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** Lets the Iceberg library read and write metadata through a {@link FileStorage}. */
public final class StorageFileIo implements FileIO {
    public static final long MANIFEST_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final transient FileStorage storage;
    private final transient java.util.Queue<String> createdLocations = new ConcurrentLinkedQueue<>();

    private final Map<String, String> properties;

    public StorageFileIo(FileStorage storage) {
        this(storage, Map.of());
    }

    private StorageFileIo(FileStorage storage, Map<String, String> properties) {
        this.storage = storage;
        this.properties = properties;
    }

    /** Manifests never change, and every scan of every query reads them. The library keeps one cache for each object. */
    public static StorageFileIo createWithManifestCache(FileStorage storage) {
        return new StorageFileIo(
                storage,
                Map.of(
                        CatalogProperties.IO_MANIFEST_CACHE_ENABLED,
                        "true",
                        CatalogProperties.IO_MANIFEST_CACHE_MAX_TOTAL_BYTES,
                        String.valueOf(MANIFEST_CACHE_BYTES)));
    }

    @Override
    public InputFile newInputFile(String location) {
        return new MetadataFile(
                storage, location, Suppliers.memoize(() -> storage.describeFile(location)), location.endsWith(".avro"));
    }

    @Override
    public InputFile newInputFile(String location, long sizeBytes) {
        return new MetadataFile(storage, location, () -> new FileEntry(location, sizeBytes, ""), false);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new NewFile(location);
    }

    /** The library may delete only the files that it has created through this object. All others are left to the collector. */
    @Override
    public void deleteFile(String location) {
        if (createdLocations.contains(location)) {
            storage.deleteFiles(List.of(location));
        }
    }

    public void createEmptyFile(String location) {
        new NewFileStream(location).close();
    }

    /** Other processes may create the same file concurrently. */
    public void createEmptyFileIfMissing(String location) {
        try {
            createEmptyFile(location);
        } catch (BobbinException e) {
            if (!(e.getCause() instanceof FileAlreadyExistsException)
                    || !newInputFile(location).exists()) {
                throw e;
            }
        }
    }

    public List<String> getCreatedLocations() {
        return List.copyOf(createdLocations);
    }

    /** Removes every file that was created through this object. */
    public void deleteCreatedFiles() {
        storage.deleteFiles(getCreatedLocations());
    }

    @Override
    public Map<String, String> properties() {
        return properties;
    }

    /** @param isManifestList whether it is an Avro file whose size no other file records */
    private record MetadataFile(FileStorage storage, String location, Supplier<FileEntry> entry, boolean isManifestList)
            implements InputFile {
        @Override
        public long getLength() {
            return entry.get().sizeBytes();
        }

        @Override
        public boolean exists() {
            try {
                return storage.describeFile(location).sizeBytes() >= 0;
            } catch (BobbinException e) {
                if (e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)) {
                    return false;
                }
                throw e;
            }
        }

        @Override
        public SeekableInputStream newStream() {
            MetadataSizeLimit.checkSize(location, getLength());
            try (FileStream stream = new FileStream(storage.openFile(entry.get()))) {
                byte[] bytes = stream.readAllBytes();
                Optional<MetadataChecksum> checksum =
                        MetadataChecksum.findFormat(location).filter(format -> format.isPresent(bytes));
                if (checksum.isPresent() && !checksum.get().isValid(bytes)) {
                    throw new IOException("it does not match its property bobbin-checksum");
                }
                MetadataSizeLimit.checkContent(location, bytes);
                if (checksum.isEmpty() && isManifestList) {
                    checkBlocksComplete(bytes);
                } else if (checksum.isEmpty()) {
                    AvroBlocks.checkFraming(bytes);
                }
                return new InMemoryInputFile(location, bytes).newStream();
            } catch (IOException | AvroRuntimeException e) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_CORRUPT,
                        "%s %s is corrupt: %s"
                                .formatted(
                                        isManifestList ? "Manifest list" : "Metadata file", location, e.getMessage()),
                        e);
            }
        }

        /** Avro takes a truncated block for the end of the file, which would silently drop the rest of the table. */
        private static void checkBlocksComplete(byte[] bytes) throws IOException {
            // Avro's shared GenericData never releases the reader that it caches for each parsed schema.
            GenericDatumReader<Object> decoder = new GenericDatumReader<>(null, null, new GenericData());
            try (DataFileReader<Object> records = new DataFileReader<>(new SeekableByteArrayInput(bytes), decoder)) {
                records.forEach(_ -> {});
                if (records.previousSync() != bytes.length) {
                    throw new EOFException("it is truncated");
                }
            }
        }
    }

    private final class NewFile implements OutputFile {
        private final String location;

        NewFile(String location) {
            this.location = location;
        }

        @Override
        public PositionOutputStream create() {
            return new NewFileStream(location);
        }

        /** The library gives every file a random name, so there is nothing to overwrite. */
        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public InputFile toInputFile() {
            return newInputFile(location);
        }
    }

    /** The file is durable once the stream is closed. */
    private final class NewFileStream extends PositionOutputStream {
        private final String location;
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private long position;
        private boolean closed;

        NewFileStream(String location) {
            this.location = location;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void write(int value) {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            content.write(bytes, offset, length);
            position += length;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                byte[] bytes = MetadataChecksum.findFormat(location)
                        .map(format -> format.addTo(content.toByteArray()))
                        .orElseGet(content::toByteArray);
                // Otherwise the table would be unreadable after the commit.
                MetadataSizeLimit.checkContent(location, bytes);
                // The library records the position after the close as the file's size.
                position = bytes.length;
                createdLocations.add(location);
                try (dev.bobbin.filesystem.OutputFile file = storage.createFile(location)) {
                    file.write(bytes, 0, bytes.length);
                    file.finish();
                }
            }
        }
    }
}
