package dev.bobbin.connectors.hive.serde;

import dev.bobbin.connectors.hive.schema.PartitionFormat;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** The SerDe of a text format. */
public interface LineDecoder {
    /**
     * Returns the values of a line by the index of their column. The access to an invalid one throws {@link IllegalArgumentException}, or gives NULL.
     *
     * @throws IllegalArgumentException if the line is malformed
     */
    IntFunction<Value> decodeLine(String line);

    static LineDecoder create(PartitionFormat format, List<Column> columns, Set<String> scannedNames) {
        List<Type> types = columns.stream().map(Column::type).toList();
        return switch (format.format()) {
            case TEXTFILE ->
                OlderTypes.createDecoder(
                        format.storedTypes(), types, stored -> new LazySimpleDecoder(stored, format.properties()));
            case CSV -> new OpenCsvDecoder(types, format.properties());
            case JSON, OPENX_JSON -> new JsonLineDecoder(format, columns, scannedNames);
            case PARQUET, ORC -> throw new IllegalArgumentException(format.format() + " is not a text format");
        };
    }
}
