package dev.bobbin.connectors.iceberg.commit;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.bobbin.connectors.iceberg.schema.SnapshotSchemas;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.ClientKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/**
 * The commits that clients have named, as table properties, which survive snapshot expiry and are the same for all clusters.
 * {@code bobbin.client-key.KEY_DIGEST} has the commit's time, its row count and the digests of its statement and of
 * that statement's context, and the table's UUID, since other engines copy properties. The ID of its snapshot and whether
 * that went to the main branch may follow. Release 0.2.0 stored only the first three.
 */
public record ClientCommits(TableMetadata table) {
    private static final String PREFIX = "bobbin.client-key.";
    /** One day longer than the documented retention, to allow for clock skew or one jump of the clock. */
    private static final Duration RETENTION = Duration.ofDays(8);

    private static final Duration MAX_INTERVAL = Duration.ofDays(1);

    private static final Splitter SPLITTER = Splitter.on(',');

    public Optional<Long> findRowCount(ClientKey key) {
        return Optional.ofNullable(table.properties().get(PREFIX + key.keyDigest()))
                .map(SPLITTER::splitToList)
                .filter(parts -> parts.size() <= 4 || parts.get(4).equals(table.uuid()))
                .map(parts -> {
                    if (!parts.get(2).equals(key.statementDigest())) {
                        throw new BobbinException(
                                ConnectorErrorCode.IDEMPOTENCY_KEY_REUSED,
                                "Another statement changed this table under the same idempotency_key at %s; set a new key for each statement"
                                        .formatted(Instant.ofEpochMilli(Long.parseLong(parts.getFirst()))));
                    }
                    if (parts.size() > 3 && !parts.get(3).equals(key.contextDigest())) {
                        throw new BobbinException(
                                ConnectorErrorCode.IDEMPOTENCY_KEY_REUSED,
                                "A statement changed this table under the same idempotency_key at %s, with another catalog, schema, time zone or syntax; repeat it unchanged, or set a new key for a new write"
                                        .formatted(Instant.ofEpochMilli(Long.parseLong(parts.getFirst()))));
                    }
                    if (parts.size() > 6) {
                        checkStillVisible(Long.parseLong(parts.get(5)), Boolean.parseBoolean(parts.get(6)));
                    }
                    return Long.parseLong(parts.get(1));
                });
    }

    /** A repeated script may have reset the branch or a column of the write. Skipping the write would then lose its rows. */
    private void checkStillVisible(long snapshotId, boolean wasOnMain) {
        Snapshot snapshot = table.snapshot(snapshotId);
        if (snapshot == null) {
            return;
        }
        boolean isDetached = !wasOnMain
                && table.refs().values().stream()
                        .noneMatch(reference -> reference.isBranch()
                                && SnapshotUtil.isAncestorOf(reference.snapshotId(), snapshotId, table::snapshot));
        if (isDetached
                || !SnapshotSchemas.listReusedNames(SnapshotSchemas.getWriteSchema(table, snapshot), table.schema())
                        .isEmpty()) {
            throw new BobbinException(
                    ConnectorErrorCode.IDEMPOTENCY_KEY_REUSED,
                    "This statement has committed under the same idempotency_key, but %s has been dropped or replaced since; set a new key to write again"
                            .formatted(isDetached ? "its branch" : "one of its columns"));
        }
    }

    /** Returns the fields of a key that describe the snapshot which the table's uncommitted changes add. */
    private String formatNewSnapshot() {
        return Streams.findLast(table.changes().stream().filter(MetadataUpdate.AddSnapshot.class::isInstance))
                .map(change -> ((MetadataUpdate.AddSnapshot) change).snapshot())
                .map(snapshot -> "," + snapshot.snapshotId() + "," + snapshot.equals(table.currentSnapshot()))
                .orElse("");
    }

    TableMetadata addCommit(ClientKey key, long rowCount, long epochMillis) {
        Map<String, Long> times = Maps.transformValues(
                Maps.filterKeys(table.properties(), name -> name.startsWith(PREFIX)),
                value -> Long.parseLong(SPLITTER.splitToList(value).getFirst()));
        long cutoffMillis = findCutoffMillis(times.values(), epochMillis);
        Set<String> expired =
                Maps.filterValues(times, time -> time <= cutoffMillis).keySet();
        return TableMetadata.buildFrom(table)
                .removeProperties(Set.copyOf(expired))
                .setProperties(Map.of(
                        PREFIX + key.keyDigest(),
                        epochMillis + "," + rowCount + "," + key.statementDigest() + "," + key.contextDigest()
                                + (table.uuid() == null ? "" : "," + table.uuid() + formatNewSnapshot())))
                .build();
    }

    /** Returns the last expired time. An interval between two commits counts as at most {@link #MAX_INTERVAL}, since it may be a jump of the clock. */
    private static long findCutoffMillis(Collection<Long> times, long epochMillis) {
        long ageMillis = 0;
        long laterMillis = epochMillis;
        for (long time : new TreeSet<>(times).headSet(epochMillis, true).descendingSet()) {
            ageMillis += Math.min(laterMillis - time, MAX_INTERVAL.toMillis());
            if (ageMillis > RETENTION.toMillis()) {
                return time;
            }
            laterMillis = time;
        }
        return Long.MIN_VALUE;
    }
}
