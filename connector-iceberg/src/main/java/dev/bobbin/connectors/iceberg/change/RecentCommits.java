package dev.bobbin.connectors.iceberg.change;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The last commits of Bobbin to a table, as table properties, for a metastore without a ledger. Unlike snapshots, they are
 * not expired. The property {@code bobbin.commit.KEY} has the commit's number, its row count and the digest of its files.
 */
public record RecentCommits(TableMetadata table) {
    private static final String PREFIX = "bobbin.commit.";
    private static final int RETAINED_COUNT = 100;
    private static final Splitter SPLITTER = Splitter.on(',');

    public Optional<ChangeOutcome> findOutcome(String key) {
        return Optional.ofNullable(table.properties().get(PREFIX + key))
                .map(SPLITTER::splitToList)
                .map(parts -> ChangeOutcome.ofRows(Long.parseLong(parts.get(1)), Strings.emptyToNull(parts.get(2))))
                .or(() -> findSnapshotOutcome(key));
    }

    /** Looks only at the snapshots, which unlike properties are not copied to other tables. */
    public Optional<ChangeOutcome> findSnapshotOutcome(String key) {
        return table.snapshots().stream()
                .map(Snapshot::summary)
                .filter(summary -> summary != null && key.equals(summary.get(Metastore.KEY_PROPERTY)))
                .map(summary -> ChangeOutcome.ofRows(
                        Long.parseLong(summary.get(SnapshotChange.ROW_COUNT_PROPERTY)),
                        summary.get(SnapshotChange.FILES_DIGEST_PROPERTY)))
                .findFirst();
    }

    public long getLastNumber() {
        return getNumbers().values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    /** Returns whether a commit that took {@code number} would still be listed. */
    public boolean retains(long number) {
        return number <= getLastNumber() + 1 && number > getLastNumber() - RETAINED_COUNT;
    }

    public TableMetadata addCommit(String key, ChangeOutcome outcome) {
        long number = getLastNumber() + 1;
        return TableMetadata.buildFrom(table)
                .removeProperties(Set.copyOf(Maps.filterValues(getNumbers(), old -> old <= number - RETAINED_COUNT)
                        .keySet()))
                .setProperties(Map.of(
                        PREFIX + key,
                        number + "," + outcome.rowCount() + "," + Strings.nullToEmpty(outcome.filesDigest())))
                .build();
    }

    private Map<String, Long> getNumbers() {
        return Maps.transformValues(
                Maps.filterKeys(table.properties(), name -> name.startsWith(PREFIX)),
                value -> Long.parseLong(SPLITTER.splitToList(value).getFirst()));
    }
}
