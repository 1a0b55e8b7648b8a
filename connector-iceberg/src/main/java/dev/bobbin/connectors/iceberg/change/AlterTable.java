package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.schema.NameChanges;
import dev.bobbin.connectors.iceberg.schema.TableAlterations;
import dev.bobbin.spi.write.TableAlteration;
import org.apache.iceberg.TableMetadata;

/** Applies {@code alteration} to the definition that the table has when it commits. */
public record AlterTable(TableIdentity table, TableAlteration alteration) implements TableChange {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        TableMetadata base = table.getMetadata(attempt.metastore());
        TableMetadata altered = TableAlterations.apply(base, alteration);
        CatalogChecks.checkPartitionFieldNames(attempt.metastore(), base, altered);
        return CommitDecision.ofMetadata(
                table.name(), base, NameChanges.recordNames(base, altered, attempt.newFiles()));
    }
}
