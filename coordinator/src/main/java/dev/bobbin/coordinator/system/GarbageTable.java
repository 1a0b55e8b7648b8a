package dev.bobbin.coordinator.system;

import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.Value;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.scan.Predicates;
import dev.bobbin.spi.write.GarbageCollector;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The table {@code system.runtime.garbage}. A user sees the garbage of the names that the access rules let them read. */
public record GarbageTable(Catalogs catalogs, Supplier<AccessRules> rules) {
    static final String NAME = "garbage";

    private record Row(String catalog, GarbageCollector.PendingGarbage garbage, boolean mayNameOtherTables) {}

    private static final SystemTable<Row> TABLE = new SystemTable<Row>(NAME)
            .addText("table_catalog", Row::catalog)
            .addText("table_schema", row -> row.garbage().schema())
            .addText("table_name", row -> row.garbage().table())
            .addText("cause", row -> row.garbage().cause())
            .addTimestamp("recorded", row -> row.garbage().recordedEpochMillis())
            .addTimestamp("due", row -> row.garbage().dueEpochMillis())
            .addLongText(
                    "wait_reason",
                    row -> row.mayNameOtherTables()
                            ? row.garbage().waitReason()
                            : row.garbage().publicWaitReason())
            .addText("location", row -> row.garbage().location())
            .addText("record_file", row -> row.garbage().recordLocation());

    Table createTable(Session session) {
        return TABLE.createTable(filter -> {
            Optional<List<Value>> names = Predicates.findAllowedValues(filter, 0);
            Metadata metadata = new Metadata(catalogs, rules.get(), session);
            boolean mayNameOtherTables = metadata.canChangeEverything();
            List<String> visibleCatalogs = metadata.listCatalogs();
            return catalogs.getGarbageCollectors().entrySet().stream()
                    .filter(entry -> visibleCatalogs.contains(entry.getKey()))
                    .filter(entry -> names.isEmpty() || names.get().contains(Value.of(entry.getKey())))
                    .flatMap(entry -> entry.getValue().listGarbage().stream()
                            .map(garbage -> new Row(entry.getKey(), garbage, mayNameOtherTables)))
                    .filter(row -> metadata.canReadDirectly(new TableName(
                            row.catalog(), row.garbage().schema(), row.garbage().table())))
                    .toList();
        });
    }
}
