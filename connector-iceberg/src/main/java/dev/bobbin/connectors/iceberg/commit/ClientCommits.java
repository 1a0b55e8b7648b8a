package dev.bobbin.connectors.iceberg.commit;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.ClientKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.TableMetadata;

/**
 * The commits that clients have named, as table properties, which survive snapshot expiry and are the same for all clusters.
 * {@code bobbin.client-key.KEY_DIGEST} has the commit's time, its row count and the digests of its statement and of
 * that statement's context, and the table's UUID, since other engines copy properties. Release 0.2.0 stored only the first three.
 */
public record ClientCommits(TableMetadata table) {
    private static final String PREFIX = "bobbin.client-key.";
    /** One day longer than the documented retention, to allow for clock skew. */
    private static final Duration RETENTION = Duration.ofDays(8);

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
                    return Long.parseLong(parts.get(1));
                });
    }

    TableMetadata addCommit(ClientKey key, long rowCount, long epochMillis) {
        Set<String> expired = Maps.filterEntries(
                        table.properties(),
                        property -> property.getKey().startsWith(PREFIX)
                                && Long.parseLong(SPLITTER.splitToList(property.getValue())
                                                .getFirst())
                                        < epochMillis - RETENTION.toMillis())
                .keySet();
        return TableMetadata.buildFrom(table)
                .removeProperties(Set.copyOf(expired))
                .setProperties(Map.of(
                        PREFIX + key.keyDigest(),
                        epochMillis + "," + rowCount + "," + key.statementDigest() + "," + key.contextDigest()
                                + (table.uuid() == null ? "" : "," + table.uuid())))
                .build();
    }
}
