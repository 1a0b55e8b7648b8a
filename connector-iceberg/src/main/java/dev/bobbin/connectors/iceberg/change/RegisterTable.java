package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RegisteredVersions;
import dev.bobbin.connectors.iceberg.metastore.Update;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a name to an existing version of a table that has no garbage record; otherwise see {@link UndropTable}. */
public record RegisterTable(QualifiedName name, @Nullable String uuid, String metadataLocation)
        implements CatalogChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        CatalogChecks.checkNameAvailable(attempt.metastore(), name);
        String location = RegisteredVersions.writeVersion(
                MetadataFiles.findMetadata(attempt.newFiles(), metadataLocation)
                        .orElseThrow(() -> CatalogChecks.createMissingError("Table", name)),
                attempt.garbage().store().getWarehouse().getRoot(),
                attempt.newFiles());
        return CommitDecision.of(new Update.RegisterTable(name, uuid, location, metadataLocation));
    }

    @Override
    public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
        return CatalogChange.toEffect(metastore
                .findTable(name)
                .filter(found -> Objects.equals(found.uuid(), uuid))
                .isPresent());
    }
}
