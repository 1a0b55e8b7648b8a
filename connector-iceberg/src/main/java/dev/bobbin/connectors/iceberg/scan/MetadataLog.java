package dev.bobbin.connectors.iceberg.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.bobbin.connectors.iceberg.MetadataParseBudget;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/** Finds the schemas of snapshots in a table's metadata files. The earlier files still have expired snapshots and removed schemas. */
final class MetadataLog {
    /** Limits the heap for parsing, and the reads after the one that has the last snapshot. */
    private static final int FILES_PER_BATCH = 4;

    private static final long BYTES_PER_FILE = 512;
    private static final long BYTES_PER_SNAPSHOT = 64;
    private static final long BYTES_PER_FIELD = 512;

    private final FileIO files;
    private final Cache<String, Map<Long, Schema>> schemasByLocation = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
            .weigher((String _, Map<Long, Schema> schemas) -> estimateSizeBytes(schemas))
            .executor(Runnable::run)
            .build();

    MetadataLog(FileIO files) {
        this.files = files;
    }

    /** Returns the schema of each of {@code snapshotIds} that one of the metadata files at {@code locations} has. */
    Map<Long, Schema> findSchemas(List<String> locations, Set<Long> snapshotIds) {
        Map<Long, Schema> schemas = new HashMap<>();
        for (List<String> batch : Lists.partition(locations, FILES_PER_BATCH)) {
            if (schemas.size() < snapshotIds.size()) {
                ParallelLoader.loadAll(batch, this::getSchemas)
                        .forEach(found ->
                                Maps.filterKeys(found, snapshotIds::contains).forEach(schemas::putIfAbsent));
            }
        }
        return schemas;
    }

    private Map<Long, Schema> getSchemas(String location) {
        Map<Long, Schema> schemas = schemasByLocation.getIfPresent(location);
        if (schemas == null) {
            schemas = readSchemas(location);
            schemasByLocation.put(location, schemas);
        }
        return schemas;
    }

    /** Returns no schemas if the file is permanently unreadable. Writers may delete it, and a REST server may keep it in storage of its own. */
    private Map<Long, Schema> readSchemas(String location) {
        TableMetadata table;
        try {
            InputFile file = files.newInputFile(location);
            table = MetadataParseBudget.parseFile(file, () -> TableMetadataParser.read(file));
        } catch (RuntimeException e) {
            if (e instanceof BobbinException known
                    && (known.getFailure().retryable()
                            || known.getFailure().hasCode(StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES))) {
                throw e;
            }
            return Map.of();
        }
        Map<Long, Schema> schemas = new HashMap<>();
        for (Snapshot snapshot : table.snapshots()) {
            Schema schema = table.schemasById().get(snapshot.schemaId());
            if (schema != null) {
                schemas.put(snapshot.snapshotId(), schema);
            }
        }
        return schemas;
    }

    private static int estimateSizeBytes(Map<Long, Schema> schemas) {
        long fieldCount = schemas.values().stream()
                .distinct()
                .mapToLong(schema -> schema.idToName().size())
                .sum();
        return Ints.saturatedCast(BYTES_PER_FILE + BYTES_PER_SNAPSHOT * schemas.size() + BYTES_PER_FIELD * fieldCount);
    }
}
