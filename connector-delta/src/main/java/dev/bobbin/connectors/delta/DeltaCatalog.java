package dev.bobbin.connectors.delta;

import dev.bobbin.connectors.delta.planning.DeltaCache;
import dev.bobbin.connectors.delta.planning.DeltaTable;
import dev.bobbin.connectors.delta.scan.DeltaSplit;
import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.RoutingStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.DirectoryCatalog;
import dev.bobbin.spi.ReadLatency;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.StoredTable;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Only coordinators read the log. A split has all that a worker needs to know about its file. */
record DeltaCatalog(String name, TableLocator locator, FileStorage storage, FooterCache footers, DeltaCache cache)
        implements DirectoryCatalog {
    @Override
    public List<String> listSchemas() {
        return locator.listSchemas().stream()
                .filter(schema -> !schema.equals("information_schema"))
                .toList();
    }

    @Override
    public Map<String, String> findTablesByDirectory(Predicate<String> includesDirectory) {
        Map<String, String> tables = new TreeMap<>();
        listSchemas()
                .forEach(schema -> locator.findTablesByDirectory(schema, includesDirectory)
                        .forEach((directory, table) -> tables.put(directory, schema + "." + table)));
        return tables;
    }

    @Override
    public List<String> listTables(String schema) {
        return locator.listTables(schema);
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table) {
        return findTable(session, schema, table, null);
    }

    @Override
    public Optional<Table> findTable(Session session, String schema, String table, @Nullable TableVersion version) {
        return loadTable(schema, table, version)
                .map(contents -> new StoredTable(
                        new TableHandle(name, schema, table, RecordCodec.encode(contents.getSchema())),
                        contents,
                        session));
    }

    @Override
    public Optional<TableDefinition> findTableDefinition(Session session, String schema, String table) {
        return loadTable(schema, table, null).map(DeltaTable::getDefinition);
    }

    private Optional<DeltaTable> loadTable(String schema, String table, @Nullable TableVersion version) {
        return locator.findLog(schema, table).map(log -> DeltaTable.load(cache, footers, log, version));
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        return RecordCodec.decode(split.payload(), DeltaSplit.class)
                .openScan(storage, footers, RecordCodec.decode(table.payload(), DeltaSchema.class), request);
    }

    @Override
    public ReadLatency getReadLatency(TableHandle table) {
        return RoutingStorage.getReadLatency(
                RecordCodec.decode(table.payload(), DeltaSchema.class).location());
    }
}
