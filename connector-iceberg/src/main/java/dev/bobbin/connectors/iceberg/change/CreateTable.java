package dev.bobbin.connectors.iceberg.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.connectors.iceberg.adoption.ExternalFile;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.schema.MaterializedViewProperty;
import dev.bobbin.connectors.iceberg.schema.NameChanges;
import dev.bobbin.connectors.iceberg.schema.TableDefinitions;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.RefreshScope;
import dev.bobbin.spi.write.SaveMode;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Creates or replaces a table together with its rows.
 *
 * @param ownsLocation whether no other table can have files in {@code location}
 * @param readSchemaId the schema of the replaced table if the rows are computed from that table, and otherwise null
 * @param externalFiles the files of an imported table
 * @param scope the rows that the refresh of a materialized view removes
 */
public record CreateTable(
        TableIdentity table,
        String directory,
        FileLayout layout,
        TableDefinition definition,
        SaveMode mode,
        String location,
        boolean ownsLocation,
        @Nullable Integer readSchemaId,
        List<ExternalFile> externalFiles,
        RefreshScope scope)
        implements FileWrite {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        if (MaterializedViewProperty.isRefresh(definition)) {
            return decideRefresh(attempt);
        }
        Metastore metastore = attempt.metastore();
        TableMetadata base =
                mode == SaveMode.FAIL ? null : metastore.findTable(table.name()).orElse(null);
        if (base != null && mode == SaveMode.IGNORE) {
            return CommitDecision.NO_EFFECT;
        }
        if (base == null) {
            try {
                CatalogChecks.checkNameAvailable(metastore, table.name());
            } catch (BobbinException e) {
                // Another statement can create the table between the two reads of the catalog.
                if (mode == SaveMode.IGNORE && metastore.findTable(table.name()).isPresent()) {
                    return CommitDecision.NO_EFFECT;
                }
                throw e;
            }
        }
        TableMetadata empty = TableDefinitions.createMetadata(definition, base, location, ownsLocation);
        boolean sameTable = base == null ? table.uuid() == null : table.matches(base);
        if (!sameTable
                || !empty.schema().sameSchema(layout.getSchema())
                || !empty.spec().compatibleWith(layout.getSpec())) {
            throw CatalogChecks.createConflictError(table.name());
        }
        if (base != null && readSchemaId != null) {
            if (readSchemaId != base.currentSchemaId()) {
                throw CatalogChecks.createConflictError(table.name());
            }
            if (!table.hasSameRows(base)) {
                throw CatalogChecks.createRowConflictError(table.name());
            }
        }
        if (base != null) {
            CatalogChecks.checkPartitionFieldNames(metastore, base, empty);
            empty = NameChanges.recordNames(base, empty, attempt.newFiles());
        } else if (metastore.hasLedger()) {
            // The metadata file of a failed attempt must not look like that of another table with the same data files.
            empty = TableMetadata.buildFrom(empty)
                    .assignUUID(UUID.nameUUIDFromBytes(attempt.key().getBytes(UTF_8))
                            .toString())
                    .discardChanges()
                    .build();
        }
        return externalFiles.isEmpty()
                ? attempt.appendFiles(table.name(), base, empty, empty.spec())
                : attempt.appendExternalFiles(table.name(), base, empty, externalFiles);
    }

    /** Replaces only the rows of a materialized view, so that concurrent changes of its properties and comments are kept. */
    private CommitDecision decideRefresh(CommitAttempt attempt) {
        TableMetadata base = table.findMetadata(attempt.metastore())
                .orElseThrow(() -> CatalogChecks.createConflictError(table.name()));
        if (!table.hasSameRows(base)) {
            throw CatalogChecks.createRowConflictError(table.name());
        }
        TableMetadata refreshed = MaterializedViewProperty.setProperty(base, definition);
        return scope.equals(RefreshScope.ALL_ROWS)
                ? attempt.appendFiles(
                        table.name(),
                        base,
                        TableMetadata.buildFrom(refreshed)
                                .removeRef(SnapshotRef.MAIN_BRANCH)
                                .build(),
                        getCompatibleSpec(base))
                : new PartialRefresh(table.name(), base, attempt)
                        .decideUpdate(refreshed, getCompatibleSpec(base), scope);
    }
}
