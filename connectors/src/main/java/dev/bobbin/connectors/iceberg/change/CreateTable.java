package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.TableDefinition;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.schema.TableDefinitions;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import dev.bobbin.connectors.write.SaveMode;
import java.util.Objects;
import org.apache.iceberg.TableMetadata;

/**
 * Creates or replaces a table together with its rows.
 *
 * @param ownsLocation whether no other table can have files in {@code location}
 * @param readsReplacedTable whether the rows are computed from the table that they replace
 */
public record CreateTable(
        TableIdentity table,
        String directory,
        FileLayout layout,
        TableDefinition definition,
        SaveMode mode,
        String location,
        boolean ownsLocation,
        boolean readsReplacedTable)
        implements FileWrite {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        Metastore metastore = attempt.metastore();
        TableMetadata base =
                mode == SaveMode.FAIL ? null : metastore.findTable(table.name()).orElse(null);
        if (base != null && mode == SaveMode.IGNORE) {
            return CommitDecision.NO_EFFECT;
        }
        if (base == null) {
            CatalogChecks.checkNameAvailable(metastore, table.name());
        }
        TableMetadata empty = TableDefinitions.createMetadata(definition, base, location, ownsLocation);
        boolean sameTable = base == null ? table.uuid() == null : table.matches(base);
        if (!sameTable
                || !empty.schema().sameSchema(layout.getSchema())
                || !empty.spec().compatibleWith(layout.getSpec())) {
            throw CatalogChecks.createConflictError(table.name());
        }
        if (base != null
                && readsReplacedTable
                && !Objects.equals(TableIdentity.of(table.name(), base).snapshotId(), table.snapshotId())) {
            throw CatalogChecks.createRowConflictError(table.name());
        }
        return attempt.appendFiles(table.name(), base, empty, empty.spec());
    }
}
