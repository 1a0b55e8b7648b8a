package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ReadLatency;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableOrigin;
import dev.bobbin.spi.combined.CombinedSource;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Coordinators read the metadata, and cache none of it. One worker reads the rows of a query. */
record PostgresCatalog(String name, PostgresDatabase database, PostgresTypes types) implements Catalog {
    interface MetadataRequest<T> {
        T execute(PostgresMetadata metadata) throws SQLException;
    }

    <T> T queryMetadata(MetadataRequest<T> request) {
        return database.queryMetadata(connection -> request.execute(new PostgresMetadata(connection, types)));
    }

    @Override
    public List<String> listSchemas() {
        return queryMetadata(PostgresMetadata::listSchemas);
    }

    @Override
    public List<String> listTables(String schema) {
        return queryMetadata(metadata -> metadata.listTables(schema));
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table) {
        return queryMetadata(metadata -> {
            Optional<PostgresMetadata.Description> found = metadata.findTable(schema, table);
            return found.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new PostgresTable(
                            this,
                            new TableHandle(
                                    name,
                                    schema,
                                    table,
                                    RecordCodec.encode(found.get().relation())),
                            metadata.listAncestors(found.get()),
                            found.get()));
        });
    }

    @Override
    public Optional<TableDefinition> findTableDefinition(Session session, String schema, String table) {
        return queryMetadata(metadata -> metadata.findTable(schema, table))
                .map(PostgresMetadata.Description::definition);
    }

    @Override
    public boolean hadInexactColumns(String schema, String table) {
        return queryMetadata(metadata -> metadata.findTable(schema, table))
                .filter(found -> !found.misorderedColumnNames().isEmpty()
                        || !found.inexactColumnNames().isEmpty()
                        || found.definition().columns().stream()
                                .map(column ->
                                        column.type() instanceof ArrayType array ? array.elementType() : column.type())
                                .anyMatch(type -> type == SimpleType.NUMBER))
                .isPresent();
    }

    @Override
    public Optional<TableOrigin> findTableOrigin(Session session, String schema, String table) {
        return findTable(session, schema, table).map(found -> new TableOrigin(null, found.listAncestors()));
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        return CombinedSource.openScan(table, request, members -> new PostgresSnapshotReader(database, types, members));
    }

    @Override
    public ReadLatency getReadLatency(TableHandle table) {
        return ReadLatency.NETWORK;
    }
}
