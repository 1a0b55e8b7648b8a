package dev.bobbin.connectors.iceberg;

import java.time.Duration;
import java.util.List;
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

    private FutureTimes() {}

    /** Returns {@code table} itself unless its last change is in the future. */
    public static TableMetadata shiftToPresent(TableMetadata table) {
        long leadMillis = table.lastUpdatedMillis() - System.currentTimeMillis();
        return leadMillis > MAX_LEAD.toMillis() ? shiftTimes(table, -leadMillis) : table;
    }

    /** Adds {@code millis} to the times that the library compares. Those of the snapshots stay. */
    public static TableMetadata shiftTimes(TableMetadata table, long millis) {
        if (millis == 0) {
            return table;
        }
        JsonNode json = MAPPER.readTree(TableMetadataParser.toJson(table));
        addMillis(json, "last-updated-ms", millis);
        for (String log : List.of("snapshot-log", "metadata-log")) {
            json.path(log).forEach(entry -> addMillis(entry, "timestamp-ms", millis));
        }
        return TableMetadataParser.fromJson(table.metadataFileLocation(), json.toString());
    }

    private static void addMillis(JsonNode object, String field, long millis) {
        ((ObjectNode) object).put(field, object.get(field).longValue() + millis);
    }
}
