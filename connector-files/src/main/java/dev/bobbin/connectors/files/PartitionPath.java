package dev.bobbin.connectors.files;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.table.PartitionNames;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.formats.text.TextValues;
import dev.bobbin.formats.text.TypeInference;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.HiddenColumns;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The {@code key=value} directories between a table's directory and one of its files.
 *
 * @param values by lower-case key, outermost first; empty for NULL
 * @param ambiguousKeys those with the value {@code NULL}, which is NULL to DuckDB and text to Hive and Spark
 */
record PartitionPath(Map<String, Optional<String>> values, Set<String> ambiguousKeys) {
    /** @param path relative to the table's directory */
    static PartitionPath parse(String path, TextOptions options) {
        Map<String, Optional<String>> values = new LinkedHashMap<>();
        Set<String> ambiguousKeys = new HashSet<>();
        List<String> names = Splitter.on('/').splitToList(path);
        for (String name : names.subList(0, names.size() - 1)) {
            int separator = name.indexOf('=');
            if (separator <= 0) {
                continue;
            }
            String key =
                    PartitionNames.unescapeText(name.substring(0, separator)).toLowerCase(Locale.ROOT);
            String text = PartitionNames.unescapeText(name.substring(separator + 1));
            boolean isNull = text.equals(PartitionNames.NULL_VALUE)
                    || options.nullValues().contains(text);
            if (!isNull
                    && name.endsWith("=NULL")
                    && text.equals("NULL")
                    && !options.columnNames().contains(key)) {
                ambiguousKeys.add(key);
                isNull = true;
            }
            Optional<String> value = isNull ? Optional.empty() : Optional.of(text);
            if (!values.computeIfAbsent(key, _ -> value).equals(value)) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                        "The path %s has two values for partition column %s".formatted(path, key));
            }
        }
        return new PartitionPath(values, Set.copyOf(ambiguousKeys));
    }

    /** Returns BIGINT or DATE for each key if that keeps the text of all its values, and otherwise VARCHAR. */
    static Map<String, Type> inferTypes(List<PartitionPath> paths) {
        return new LinkedHashMap<>(Maps.transformValues(collectValues(paths), PartitionPath::inferType));
    }

    static Type inferType(Set<String> values) {
        Type type = TypeInference.inferType(values);
        return type == SimpleType.BIGINT || type == SimpleType.DATE ? type : VarcharType.VARCHAR;
    }

    /** Returns the distinct values other than NULL by key. */
    static Map<String, Set<String>> collectValues(List<PartitionPath> paths) {
        Map<String, Set<String>> texts = new LinkedHashMap<>();
        for (PartitionPath path : paths) {
            path.values.forEach((key, value) -> value.ifPresent(texts.computeIfAbsent(key, _ -> new HashSet<>())::add));
        }
        return texts;
    }

    /** Returns the keys with the types of this path's values alone, which are {@code unknown} for NULL. */
    List<Column> inferOwnTypes() {
        return values.entrySet().stream()
                .map(entry -> new Column(
                        entry.getKey(),
                        entry.getValue()
                                .map(text -> TypeInference.inferType(List.of(text)))
                                .orElse(SimpleType.UNKNOWN)))
                .toList();
    }

    /** Adds {@link HiddenColumns#PATH}, which is constant in a file and prunes files as a partition key does. */
    PartitionPath withLocation(FileEntry file) {
        Map<String, Optional<String>> extended = new LinkedHashMap<>(values);
        extended.putIfAbsent(HiddenColumns.PATH.name(), Optional.of(file.location()));
        return new PartitionPath(extended, ambiguousKeys);
    }

    /** Returns the value of {@code column} in {@code file}, which is NULL if the path lacks that key. */
    Value getValue(Column column, FileEntry file) {
        if (ambiguousKeys.contains(column.name()) && column.type() instanceof VarcharType) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "File %s has the value NULL for partition column %s, which may be text; in %s, declare the column as varchar or add NULL to nullValues"
                            .formatted(file.location(), column.name(), TextOptions.DECLARATION_FILE_NAME));
        }
        Optional<String> text = values.getOrDefault(column.name(), Optional.empty());
        if (text.isEmpty() || (text.get().equals("NULL") && !(column.type() instanceof VarcharType))) {
            return Value.NULL;
        }
        return TextValues.parse(column.type(), text.get())
                .orElseThrow(() -> new BobbinException(
                        ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                        "File %s has the value '%s' for partition column %s, which is not a %s"
                                .formatted(file.location(), text.get(), column.name(), column.type())));
    }
}
