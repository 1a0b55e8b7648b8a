package dev.bobbin.connectors.files;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.filesystem.OutputFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps schema indexes in memory and, for other coordinators, in a directory. A missing or damaged index costs only time. */
final class SchemaIndexStore {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaIndexStore.class);
    private static final int MAX_CACHED_INDEX_COUNT = 1000;

    /** Raise the version whenever {@link SchemaIndex} or the rules of {@link SchemaSources} change. Other versions are ignored. */
    private static final String SUFFIX = ".schema-index-1";

    private final FileStorage storage;
    private final @Nullable String root;
    private final Cache<String, SchemaIndex> indexes =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_INDEX_COUNT).build();

    /** @param root null to keep the indexes only in memory */
    SchemaIndexStore(FileStorage storage, @Nullable String root) {
        this.storage = storage;
        this.root = root;
    }

    /** Returns the index of the table in {@code location}, which is empty if there is none. */
    SchemaIndex getIndex(String location) {
        SchemaIndex cached = indexes.getIfPresent(location);
        return cached != null ? cached : reloadIndex(location);
    }

    /** Like {@link #getIndex}, but also looks for a later index from another coordinator. */
    SchemaIndex reloadIndex(String location) {
        SchemaIndex stored = readIndex(location).orElseGet(() -> SchemaIndex.createEmpty(location));
        return indexes.asMap()
                .merge(
                        location,
                        stored,
                        BinaryOperator.maxBy(Comparator.comparingLong(SchemaIndex::listedEpochMillis)));
    }

    void saveIndex(SchemaIndex index) {
        indexes.put(index.location(), index);
        if (root == null) {
            return;
        }
        byte[] bytes = RecordCodec.encode(index);
        try {
            List<FileEntry> superseded = listVersions(index.location());
            try (OutputFile file = storage.createFile(getDirectory(index.location()) + "/" + index.listedEpochMillis()
                    + "-" + UUID.randomUUID() + getNameSuffix(bytes))) {
                file.write(bytes, 0, bytes.length);
                file.finish();
            }
            storage.deleteFiles(Lists.transform(superseded, FileEntry::location));
        } catch (BobbinException e) {
            LOG.warn("Failed to save the schema index of {}: {}", index.location(), e.getMessage());
        }
    }

    private Optional<SchemaIndex> readIndex(String location) {
        try {
            for (FileEntry file :
                    root == null ? List.<FileEntry>of() : listVersions(location).reversed()) {
                try (FileStream input = new FileStream(storage.openFile(file))) {
                    byte[] bytes = input.readAllBytes();
                    if (file.location().endsWith(getNameSuffix(bytes))) {
                        return Optional.of(RecordCodec.decode(bytes, SchemaIndex.class));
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
