package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.deletion.DroppedTables;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.Update;
import java.util.Optional;

/** Registers a version of a dropped table again. */
public record UndropTable(DroppedTables.DroppedTable table) implements CatalogChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        if (!table.isDroppedVersion()) {
            return toRegistration().decideUpdate(attempt);
        }
        CatalogChecks.checkNameAvailable(attempt.metastore(), table.name());
        return CommitDecision.of(new Update.RegisterTable(
                table.name(), table.uuid(), table.metadataLocation(), table.metadataLocation()));
    }

    @Override
    public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
        return toRegistration().findEffect(metastore, key);
    }

    private RegisterTable toRegistration() {
        return new RegisterTable(table.name(), table.uuid(), table.metadataLocation());
    }
}
