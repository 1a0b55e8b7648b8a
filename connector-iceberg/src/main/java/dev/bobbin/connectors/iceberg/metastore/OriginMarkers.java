package dev.bobbin.connectors.iceberg.metastore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.filesystem.StorageErrors;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files in a warehouse that name the first database in which a catalog of an earlier release was upgraded. A dump from before the
 * upgrade has no {@link DatabaseOrigin}, but it shares a table or the ledger key in a marker's name with that database, or has a table in
 * that warehouse and outside its own.
 */
record OriginMarkers(JdbcDatabase database, String catalog, FileStorage storage) {
    static final String DIRECTORY_NAME = ".bobbin-origins";

    private static final Logger LOG = LoggerFactory.getLogger(OriginMarkers.class);
    private static final Pattern SCHEME = Pattern.compile("\\w+:/*");
    private static final Pattern MARKER_KEY = Pattern.compile("/([^/.]+)\\.[^/]+$");

    /** Replaces the key in the name of a marker if the ledger is empty. */
    private static final String MISSING_KEY = "none";

    /** @param metadataDirectories those of the catalog's tables and views at its upgrade */
    record Marker(DatabaseOrigin origin, List<String> metadataDirectories) {}

    /**
     * Returns the origin in a marker of another database. If there is none, it marks and returns {@code current}.
     *
     * @param droppedDirectories those of a table or view that the database may no longer list
     */
    DatabaseOrigin findOrMarkOriginal(DatabaseOrigin current, Collection<String> droppedDirectories) {
        List<List<String>> oldestKey =
                database.queryRows("SELECT idempotency_key FROM bobbin_commits ORDER BY committed_at LIMIT 1");
        List<String> metadataLocations =
                database
                        .queryRows("SELECT metadata_location FROM iceberg_tables WHERE catalog_name = ?", catalog)
                        .stream()
                        .map(row -> String.valueOf(row.getFirst()))
                        .toList();
        Set<String> externalRoots = listRoots(metadataLocations.stream()
                        .filter(location -> current.location().isEmpty()
                                || !IcebergLocations.isInside(location, current.location())))
                .collect(Collectors.toSet());
        List<String> roots = Stream.concat(Stream.of(current.location()), listRoots(metadataLocations.stream()))
                .filter(root -> !root.isEmpty())
                .distinct()
                .toList();
        Set<String> directories = Stream.concat(
                        metadataLocations.stream().map(IcebergLocations::getParent), droppedDirectories.stream())
                .filter(directory -> !directory.isEmpty())
                .map(IcebergLocations::normalize)
                .collect(Collectors.toCollection(TreeSet::new));
        List<DatabaseOrigin> origins = new ArrayList<>();
        for (var listing : ParallelLoader.loadAll(roots, root -> Map.entry(root, listMarkers(root, current)))) {
            for (String location : listing.getValue()) {
                callUnlessRefused(() -> readMarker(location))
                        .filter(marker -> externalRoots.contains(listing.getKey())
                                || marker.metadataDirectories().stream().anyMatch(directories::contains)
                                || hasKeyInLedger(location))
                        .ifPresent(marker -> origins.add(marker.origin()));
            }
        }
        if (origins.isEmpty() && !current.location().isEmpty()) {
            String key =
                    oldestKey.isEmpty() ? MISSING_KEY : oldestKey.getFirst().getFirst();
            var _ = callUnlessRefused(() -> writeMarker(key, new Marker(current, List.copyOf(directories))));
        }
        return origins.isEmpty() || origins.stream().anyMatch(origin -> origin.matches(current))
                ? current
                : origins.getFirst();
    }

    /** Returns the directories above each {@code TABLE/metadata/FILE}, up to the bucket. Any of them may be the original's location. */
    private static Stream<String> listRoots(Stream<String> metadataLocations) {
        return metadataLocations.flatMap(location -> Stream.iterate(
                        location,
                        path -> !path.isEmpty() && !SCHEME.matcher(path).matches(),
                        IcebergLocations::getParent)
                .skip(Warehouse.MIN_PATH_DEPTH));
    }

    /** A table's root may be gone for good, as with a deleted bucket, so only an outage of the catalog's own location is awaited. */
    private Set<String> listMarkers(String root, DatabaseOrigin current) {
        try {
            return callUnlessRefused(
                            () -> storage.listAllFiles(getDirectory(root)).keySet())
                    .orElse(Set.of());
        } catch (BobbinException e) {
            if (root.equals(current.location())) {
                throw e;
            }
            LOG.warn("Ignoring the origin markers in {}: {}", root, e.getMessage());
            return Set.of();
        }
    }

    /** The catalogs of one database share its ledger. */
    private String getDirectory(String root) {
        return root + "/" + DIRECTORY_NAME + "/"
                + Hashing.farmHashFingerprint64().hashString(catalog, UTF_8);
    }

    private boolean hasKeyInLedger(String markerLocation) {
        Matcher key = MARKER_KEY.matcher(markerLocation);
        return key.find()
                && !database.queryRows("SELECT 1 FROM bobbin_commits WHERE idempotency_key = ?", key.group(1))
                        .isEmpty();
    }

    private Marker readMarker(String location) {
        try (InputStream input =
                new StorageFileIo(storage).newInputFile(location).newStream()) {
            return LedgerFormat.decode(new String(input.readAllBytes(), UTF_8), Marker.class, location);
        } catch (IOException e) {
            throw FileStorage.createError("read", location, e);
        }
    }

    /** Returns the marker's location. */
    private String writeMarker(String key, Marker marker) {
        String location = getDirectory(marker.origin().location()) + "/" + key + "." + UUID.randomUUID();
        byte[] bytes = LedgerFormat.encode(marker).getBytes(UTF_8);
        try (OutputFile file = storage.createFile(location)) {
            file.write(bytes, 0, bytes.length);
            file.finish();
        }
        return location;
    }

    /** Throws during an outage. It returns empty if the access is denied, or if a kill has left the marker incomplete. */
    private static <T> Optional<T> callUnlessRefused(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.STORAGE_ERROR)
                    && e.getFailure().retryable()
                    && !StorageErrors.isAccessDenied(e)) {
                throw e;
            }
            LOG.warn("Ignoring an origin marker: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
