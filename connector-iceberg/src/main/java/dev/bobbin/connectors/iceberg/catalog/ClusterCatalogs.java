package dev.bobbin.connectors.iceberg.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.deletion.ListedRelation;
import dev.bobbin.connectors.iceberg.deletion.PeerCatalogs;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.spi.ConnectorErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lists the peers of one catalog. */
final class ClusterCatalogs implements PeerCatalogs {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(20);

    private final List<WritableIcebergCatalog> peers;
    private final boolean hasTimeouts;
    private @Nullable BobbinException failure;

    private ClusterCatalogs(List<WritableIcebergCatalog> peers, boolean hasTimeouts) {
        this.peers = peers;
        this.hasTimeouts = hasTimeouts;
    }

    /** For one call on which a statement waits. It gives up on a slow peer, once for all listings, and leaves the files to the clean-up. */
    static PeerCatalogs createForCommit(List<WritableIcebergCatalog> peers) {
        return new ClusterCatalogs(peers, true);
    }

    static PeerCatalogs createForCleanUp(List<WritableIcebergCatalog> peers) {
        return new ClusterCatalogs(peers, false);
    }

    @Override
    public List<ListedRelation> listRelations() {
        if (failure != null) {
            throw failure;
        }
        try {
            return peers.stream().flatMap(peer -> listRelations(peer).stream()).toList();
        } catch (BobbinException e) {
            failure = e;
            throw e;
        }
    }

    /** The listing of a large catalog is slow, so one small request first tells it from a catalog that hangs. */
    private List<ListedRelation> listRelations(IcebergCatalog peer) {
        if (hasTimeouts) {
            var _ = callPeer(peer, PROBE_TIMEOUT, Metastore::listSchemas);
        }
        return ListedRelation.listAll(
                () -> callPeer(peer, LISTING_TIMEOUT, Metastore::listRelations), new StorageFileIo(peer.storage));
    }

    /** It does not wait for the end of an outage. */
    private <T> T callPeer(IcebergCatalog peer, Duration timeout, Function<Metastore, T> request) {
        Supplier<T> call =
                () -> peer.calls.callOnce("list its tables and views", () -> request.apply(peer.metastore.get()));
        if (!hasTimeouts) {
            return call.get();
        }
        FutureTask<T> task = new FutureTask<>(call::get);
        Thread.ofVirtual().name("peer-catalog-" + peer.calls.catalog()).start(task);
        try {
            return Uninterruptibles.getUninterruptibly(task, timeout);
        } catch (ExecutionException e) {
            throw new BobbinException(Failure.from(e), e.getCause());
        } catch (TimeoutException e) {
            task.cancel(true);
            throw new BobbinException(
                    ConnectorErrorCode.ICEBERG_CATALOG_ERROR,
                    "Catalog %s failed to list its tables and views within %d s"
                            .formatted(peer.calls.catalog(), timeout.toSeconds()),
                    e);
        }
    }
}
