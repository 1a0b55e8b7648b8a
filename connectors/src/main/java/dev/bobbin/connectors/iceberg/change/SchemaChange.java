package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.Update;
import dev.bobbin.connectors.write.SaveMode;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The changes of schemas. */
public final class SchemaChange {
    private SchemaChange() {}

    public record CreateSchema(String schema, SaveMode mode) implements CatalogChange {
        @Override
        public CommitDecision decideUpdate(CommitAttempt attempt) {
            if (!attempt.metastore().listSchemas().contains(schema)) {
                return CommitDecision.of(new Update.CreateSchema(schema));
            }
            if (mode == SaveMode.FAIL) {
                throw new BobbinException(
                        StandardErrorCode.SCHEMA_ALREADY_EXISTS, "Schema '%s' already exists".formatted(schema));
            }
            return CommitDecision.NO_EFFECT;
        }

        @Override
        public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
            return CatalogChange.toEffect(metastore.findCreatorKey(schema).equals(Optional.of(key)));
        }
    }

    /** @param drops of the schema's tables and views, each of which is a commit of its own before this one */
    public record DropSchema(String schema, List<CatalogChange> drops) implements CatalogChange {
        /** Returns the error with which this change would end after {@code drops}, because the schema has other tables or views. */
        public Optional<BobbinException> findNotEmptyError(Metastore metastore) {
            Set<String> names = new HashSet<>(metastore.listTables(schema));
            names.addAll(metastore.listViews(schema));
            for (CatalogChange drop : drops) {
                if (drop instanceof MoveRelation move
                        && names.contains(move.name().name())
                        && move.isAtSource(metastore)) {
                    names.remove(move.name().name());
                } else if (drop instanceof DropDamagedRelation damaged) {
                    names.remove(damaged.pointer().name().name());
                }
            }
            return names.isEmpty() ? Optional.empty() : Optional.of(createNotEmptyError());
        }

        private BobbinException createNotEmptyError() {
            return new BobbinException(
                    StandardErrorCode.SCHEMA_NOT_EMPTY, "Cannot drop non-empty schema '%s'".formatted(schema));
        }

        @Override
        public CommitDecision decideUpdate(CommitAttempt attempt) {
            Metastore metastore = attempt.metastore();
            if (metastore.hasLedger()
                    && !drops.isEmpty()
                    && !metastore.listSchemas().contains(schema)) {
                // Other engines create tables in a JDBC catalog without a row for their schema.
                return CommitDecision.NO_EFFECT;
            }
            CatalogChecks.checkSchemaExists(metastore, schema);
            if (!metastore.listTables(schema).isEmpty()
                    || !metastore.listViews(schema).isEmpty()) {
                throw createNotEmptyError();
            }
            return CommitDecision.of(new Update.DropSchema(schema));
        }

        @Override
        public Optional<ChangeOutcome> findEffect(Metastore metastore, String key) {
            return CatalogChange.toEffect(!metastore.listSchemas().contains(schema));
        }
    }
}
