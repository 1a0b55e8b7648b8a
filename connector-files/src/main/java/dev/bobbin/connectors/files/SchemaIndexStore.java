package dev.bobbin.connectors.files;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.filesystem.OutputFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps schema indexes in a directory, for other coordinators and for restarts. A missing or damaged index costs only time. */
final class SchemaIndexStore {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaIndexStore.class);

    /** Raise the version whenever {@link SchemaIndex} changes, or a footer gets another {@link FileShape}. Other versions are ignored. */
    private static final String SUFFIX = ".schema-index-3";

    private final FileStorage storage;
    private final String root;

    SchemaIndexStore(FileStorage storage, String root) {
        this.storage = storage;
        this.root = root;
    }

    /** @param location the table's directory */
    void saveIndex(String location, SchemaIndex index) {
        byte[] bytes = index.encode();
        try {
            List<FileEntry> superseded = listVersions(location);
            try (OutputFile file =
                    storage.createFile(getDirectory(location) + "/" + UUID.randomUUID() + getNameSuffix(bytes))) {
                file.write(bytes, 0, bytes.length);
                file.finish();
            }
            storage.deleteFiles(Lists.transform(superseded, FileEntry::location));
        } catch (BobbinException e) {
            LOG.warn("Failed to save the schema index of {}: {}", location, e.getMessage());
        }
    }

    Optional<SchemaIndex> readIndex(String location) {
        try {
            for (FileEntry file : listVersions(location)) {
                try (FileStream input = new FileStream(storage.openFile(file))) {
                    byte[] bytes = input.readAllBytes();
                    if (file.location().endsWith(getNameSuffix(bytes))) {
                        return Optional.of(SchemaIndex.decode(bytes));
                    }
                }
            }
        } catch (IOException | BobbinException e) {
            LOG.warn("Failed to read the schema index of {}: {}", location, e.getMessage());
        }
        return Optional.empty();
    }

    private List<FileEntry> listVersions(String location) {
        return storage.listFiles(getDirectory(location), name -> name.endsWith(SUFFIX));
    }

    private String getDirectory(String location) {
        return root + "/" + Hashing.sha256().hashUnencodedChars(location);
    }

    private static String getNameSuffix(byte[] content) {
        return "-" + Hashing.murmur3_128().hashBytes(content) + SUFFIX;
    }
}
