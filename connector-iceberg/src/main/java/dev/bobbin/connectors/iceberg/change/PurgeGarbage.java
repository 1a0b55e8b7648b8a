package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.deletion.IcebergCollector;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import java.util.Optional;

/** Runs the collector on the garbage of one name. It changes nothing in the catalog. */
public record PurgeGarbage(IcebergCollector.Purge purge) implements CatalogChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        return CommitDecision.NO_EFFECT;
    }

    @Override
    public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
        return Optional.empty();
    }
}
