package dev.bobbin.gateway.transfer;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterRegistry;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.gateway.util.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;

/** The table of transfers, and this gateway's copy of it. */
final class TransferStore implements TransferProtocol.Records {
    private static final Duration RETENTION = Duration.ofDays(30);
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration OUTAGE_LOOKUP_TIMEOUT = Duration.ofMillis(100);
    private static final String SELECT = "SELECT query_id, transfer_json FROM query_transfer";
    private static final Database.RowMapper<Transfer> MAPPER =
            StoredJson.createRowMapper("query_transfer", Transfer.class);

    /** Rows never change, and only the oldest are deleted, so every change of the table changes this value. */
    private record TableVersion(long rowCount, long oldestEpochMillis) {}

    private final Database database;
    private final Map<QueryId, Transfer> knownTransfers = Caffeine.newBuilder()
            .expireAfterWrite(RETENTION)
            .<QueryId, Transfer>build()
            .asMap();
    private TableVersion loadedVersion = new TableVersion(0, 0);
    private volatile boolean stalled;

    TransferStore(Database database) {
        this.database = database;
    }

    Optional<Transfer> findKnownTransfer(QueryId sourceId) {
        return Optional.ofNullable(knownTransfers.get(sourceId));
    }

    List<Transfer> listKnownTransfers() {
        return List.copyOf(knownTransfers.values());
    }

    @Override
    public Optional<Transfer> fetchTransfer(QueryId sourceId) throws InterruptedException {
        if (!knownTransfers.containsKey(sourceId)) {
            Duration timeout = stalled ? OUTAGE_LOOKUP_TIMEOUT : LOOKUP_TIMEOUT;
            Optional<List<Transfer>> rows = Deadline.after(timeout)
                    .awaitResult(() -> database.query(SELECT + " WHERE query_id = ?", MAPPER, sourceId.value()));
            stalled = rows.isEmpty();
            rows.orElseThrow(() -> new StoreUnavailableException(
                            new TimeoutException("It has not answered within %d ms".formatted(timeout.toMillis()))))
                    .forEach(this::addKnownTransfer);
        }
        return findKnownTransfer(sourceId);
    }

    @Override
    public boolean insertTransfer(Transfer transfer) {
        boolean inserted = database.update(
                        """
                        INSERT INTO query_transfer (query_id, moved_millis, transfer_json)
                        SELECT query_id, ?, ? FROM movable_read WHERE query_id = ? ON CONFLICT (query_id) DO NOTHING""",
                        System.currentTimeMillis(),
                        StoredJson.encode(transfer),
                        transfer.sourceId().value())
                > 0;
        if (inserted) {
            addKnownTransfer(transfer);
        }
        return inserted;
    }

    /** Loads the other gateways' transfers, and deletes the expired ones. Only one thread may call this. */
    void refreshTransfers(ClusterRegistry clusters) {
        TableVersion version = database.query(
                        "SELECT COUNT(*), MIN(moved_millis) FROM query_transfer",
                        row -> new TableVersion(row.getLong(1), row.getLong(2)))
                .getFirst();
        stalled = false;
        if (!version.equals(loadedVersion)) {
            database.query(SELECT, MAPPER).forEach(this::addKnownTransfer);
            loadedVersion = version;
        }
        long expiryEpochMillis = clusters.getExpiryEpochMillis(RETENTION);
        if (version.rowCount() > 0 && version.oldestEpochMillis() < expiryEpochMillis) {
            database.update("DELETE FROM query_transfer WHERE moved_millis < ?", expiryEpochMillis);
        }
    }

    private void addKnownTransfer(Transfer transfer) {
        knownTransfers.putIfAbsent(transfer.sourceId(), transfer);
    }
}
