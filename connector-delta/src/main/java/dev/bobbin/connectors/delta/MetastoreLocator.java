package dev.bobbin.connectors.delta;

import dev.bobbin.connectors.delta.planning.DeltaLog;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.metastore.HiveMetastore;
import dev.bobbin.metastore.MetastoreTable;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the tables that Spark or Trino registered in a metastore. Only their location is used; the log has the schema. */
record MetastoreLocator(FileStorage storage, HiveMetastore metastore) implements TableLocator {
    @Override
    public List<String> listSchemas() {
        return metastore.listDatabases().stream().sorted().toList();
    }

    @Override
    public List<String> listTables(String schema) {
        return metastore.listTables(schema).stream()
                .filter(MetastoreLocator::isDeltaTable)
                .map(MetastoreTable::name)
                .sorted()
                .toList();
    }

    private static boolean isDeltaTable(MetastoreTable table) {
        return table.hasParameter("spark.sql.sources.provider", "delta") || table.hasParameter("table_type", "delta");
    }

    @Override
    public Optional<DeltaLog> findLog(String schema, String name) {
        return metastore.findTable(schema, name).map(table -> {
            if (!isDeltaTable(table)) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED, "%s is not a Delta table".formatted(table.getQualifiedName()));
            }
            String location = getLocation(table);
            return DeltaLog.findLog(storage, location)
                    .orElseThrow(() -> new BobbinException(
                            ConnectorErrorCode.DELTA_LAKE_INVALID_TABLE,
                            "The location %s of %s has no Delta log".formatted(location, table.getQualifiedName())));
        });
    }

    @Override
    public Map<String, String> findTablesByDirectory(String schema, Predicate<String> includesDirectory) {
        return metastore.listTables(schema).stream()
                .filter(table -> isDeltaTable(table) && includesDirectory.test(getLocation(table)))
                .collect(Collectors.toMap(MetastoreLocator::getLocation, MetastoreTable::name, (first, _) -> first));
    }

    private static String getLocation(MetastoreTable table) {
        return table.storage()
                .serdeParameters()
                .getOrDefault("path", table.storage().location());
    }
}
