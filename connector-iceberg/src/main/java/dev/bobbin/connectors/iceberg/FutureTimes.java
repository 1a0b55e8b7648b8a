package dev.bobbin.connectors.iceberg;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The library stamps each change with the system's clock, and refuses a time over a minute before the table's last one. After a commit
 * under a clock that was ahead, it therefore gets the table with earlier times, and the result is shifted back before it is written.
 */
public final class FutureTimes {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final Duration MAX_LEAD = Duration.ofSeconds(30);

    private static final String TRUE_TIME_PREFIX = "bobbin.true-time.";

    private FutureTimes() {}

    /** Returns {@code table} itself unless its last change is in the future. */
    public static TableMetadata shiftToPresent(TableMetadata table) {
        long leadMillis = table.lastUpdatedMillis() - System.currentTimeMillis();
        return leadMillis > MAX_LEAD.toMillis() ? shiftTimes(table, -leadMillis) : table;
    }

    /** Adds {@code millis} to the times that the library compares. Those of the snapshots stay. */
    public static TableMetadata shiftTimes(TableMetadata table, long millis) {
        return TableMetadataParser.fromJson(
                table.metadataFileLocation(), toShiftedJson(table, millis).toString());
    }

    /**
     * Returns {@code updated}, the successor of {@code shiftedBase}, with the times of {@code base}. A new entry of the snapshot log keeps its
     * time, unless the log would be unsorted. It then follows the last one, and a property has its true time.
     */
    public static TableMetadata restoreTimes(TableMetadata updated, TableMetadata shiftedBase, TableMetadata base) {
        long millis = base.lastUpdatedMillis() - shiftedBase.lastUpdatedMillis();
        if (millis == 0) {
            return updated;
        }
        JsonNode json = toShiftedJson(updated, millis);
        ObjectNode properties = json.withObjectProperty("properties");
        Set<HistoryEntry> earlier = Set.copyOf(shiftedBase.snapshotLog());
        Set<String> usedProperties = new HashSet<>();
        long lastMillis = 0;
        for (int index = 0; index < updated.snapshotLog().size(); index++) {
            HistoryEntry entry = updated.snapshotLog().get(index);
            if (earlier.contains(entry)) {
                lastMillis = entry.timestampMillis() + millis;
            } else if (entry.timestampMillis() >= lastMillis) {
                lastMillis = entry.timestampMillis();
            } else {
                properties.put(TRUE_TIME_PREFIX + ++lastMillis, String.valueOf(entry.timestampMillis()));
            }
            ((ObjectNode) json.get("snapshot-log").get(index)).put("timestamp-ms", lastMillis);
            usedProperties.add(TRUE_TIME_PREFIX + lastMillis);
        }
        properties.remove(properties.propertyNames().stream()
                .filter(name -> name.startsWith(TRUE_TIME_PREFIX) && !usedProperties.contains(name))
                .toList());
        return TableMetadataParser.fromJson(updated.metadataFileLocation(), json.toString());
    }

    /** Returns when the snapshot of {@code entry} became the current one. */
    public static long getTrueMillis(TableMetadata table, HistoryEntry entry) {
        return table.propertyAsLong(TRUE_TIME_PREFIX + entry.timestampMillis(), entry.timestampMillis());
    }

    private static JsonNode toShiftedJson(TableMetadata table, long millis) {
        JsonNode json = MAPPER.readTree(TableMetadataParser.toJson(table));
        addMillis(json, "last-updated-ms", millis);
        for (String log : List.of("snapshot-log", "metadata-log")) {
            json.path(log).forEach(entry -> addMillis(entry, "timestamp-ms", millis));
        }
        return json;
    }

    private static void addMillis(JsonNode object, String field, long millis) {
        ((ObjectNode) object).put(field, object.get(field).longValue() + millis);
    }
}
