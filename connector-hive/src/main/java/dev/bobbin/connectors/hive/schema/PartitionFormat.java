package dev.bobbin.connectors.hive.schema;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.metastore.MetastoreColumn;
import dev.bobbin.metastore.MetastoreStorage;
import dev.bobbin.metastore.MetastoreTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How the files of a partition hold the table's data columns.
 *
 * @param matchesByName false if the n-th column of a file is the table's n-th
 * @param storedTypes the types of the partition's own columns, which may be older than the table's; none if {@code matchesByName}
 * @param storedNames the names of the partition's own columns, if {@code matchesByName} and a file may call them {@code _col0} and so on
 * @param columnsWithDefaults the names of the columns that are not NULL in a file that lacks them
 * @param properties those of the table and of the SerDe that affect the decoding of text
 */
public record PartitionFormat(
        HiveFormat format,
        boolean matchesByName,
        List<Type> storedTypes,
        List<String> storedNames,
        List<String> columnsWithDefaults,
        SortedMap<String, String> properties) {
    private static final String HEADER_KEY = "skip.header.line.count";
    private static final String FOOTER_KEY = "skip.footer.line.count";

    /** Hive before version 3 misspells one key. */
    private static final Set<String> TEXT_KEYS = Set.of(
            HEADER_KEY,
            FOOTER_KEY,
            "field.delim",
            "serialization.format",
            "collection.delim",
            "colelction.delim",
            "mapkey.delim",
            "escape.delim",
            "serialization.null.format",
            "serialization.last.column.takes.rest",
            "separatorChar",
            "quoteChar",
            "escapeChar");

    /** The other properties that change the rows of a text file, each with a pattern of the values that do not. */
    private static final Map<String, String> NEUTRAL_VALUES = Map.of(
            "serialization.encoding",
            "utf-?8|(us-)?ascii",
            "line.delim",
            "\n|10",
            "textinputformat.record.delimiter",
            "",
            "timestamp.formats",
            "",
            "hive.lazysimple.extended_boolean_literal",
            "false",
            "hive.serialization.decode.binary.as.base64",
            "true",
            "ignore.malformed.json",
            "false",
            "dots.in.keys",
            "false",
            "case.insensitive",
            "true");

    public static PartitionFormat create(MetastoreTable table, MetastoreStorage storage, HiveOptions options) {
        HiveFormat format = HiveFormat.findFormat(storage)
                .orElseThrow(() -> HiveSchema.createUnsupportedError(
                        table,
                        "the input format '%s' with the SerDe '%s'".formatted(storage.inputFormat(), storage.serde())));
        boolean matchesByName = switch (format) {
            case PARQUET ->
                !findFlag(table, storage, "parquet.column.index.access").orElse(!options.usesParquetColumnNames());
            // Spark matches the columns of its own tables by name.
            case ORC ->
                !findFlag(table, storage, "orc.column.index.access")
                        .or(() -> findFlag(table, storage, "orc.force.positional.evolution"))
                        .orElse(!options.usesOrcColumnNames() && !table.hasParameter(SparkTables.PROVIDER_KEY, "orc"));
            case TEXTFILE, CSV -> false;
            case JSON, OPENX_JSON -> true;
        };
        SortedMap<String, String> properties = new TreeMap<>();
        if (!format.isColumnar()) {
            properties.putAll(storage.serdeParameters());
            properties.putAll(table.parameters());
            properties.forEach((key, value) -> {
                if (!isSupported(key, value)) {
                    throw HiveSchema.createUnsupportedError(table, "the property %s='%s'".formatted(key, value));
                }
            });
            properties.keySet().retainAll(TEXT_KEYS);
        }
        // Glue accepts a partition without columns.
        List<MetastoreColumn> columns =
                storage.columns().isEmpty() ? table.storage().columns() : storage.columns();
        return new PartitionFormat(
                format,
                matchesByName,
                matchesByName
                        ? List.of()
                        : HiveTypeParser.parseColumns(table, columns, options.timestampPrecision()).stream()
                                .map(Column::type)
                                .toList(),
                matchesByName && (format == HiveFormat.ORC || format == HiveFormat.JSON)
                        ? columns.stream()
                                .map(column -> column.name().toLowerCase(Locale.ROOT))
                                .toList()
                        : List.of(),
                SparkTables.listColumnsWithDefaults(table),
                properties);
    }

    private static Optional<Boolean> findFlag(MetastoreTable table, MetastoreStorage storage, String key) {
        return Optional.ofNullable(table.parameters().get(key))
                .or(() -> Optional.ofNullable(storage.serdeParameters().get(key)))
                .map(Boolean::parseBoolean);
    }

    private static boolean isSupported(String key, String value) {
        return (key.equals(HEADER_KEY) || key.equals(FOOTER_KEY))
                ? value.matches("\\d{1,4}")
                : !key.startsWith("mapping.") && value.matches("(?is)" + NEUTRAL_VALUES.getOrDefault(key, ".*"));
    }

    public int countHeaderLines() {
        return Integer.parseInt(properties.getOrDefault(HEADER_KEY, "0"));
    }

    public int countFooterLines() {
        return Integer.parseInt(properties.getOrDefault(FOOTER_KEY, "0"));
    }
}
