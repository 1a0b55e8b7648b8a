package dev.bobbin.connectors.files;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.formats.table.TypeParser;
import dev.bobbin.formats.text.PartitionOrder;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The contents of a table's {@code _schema.json}.
 *
 * @param format null if the names of the files decide
 * @param columns those whose types are not inferred, in declared order
 * @param inferColumns whether the table also has the other columns of its files
 * @param partitionColumns if not null, the table has exactly {@code columns}, and these of them come only from paths
 */
record TableDeclaration(
        @Nullable FileKind format,
        Map<String, Type> columns,
        boolean inferColumns,
        @Nullable List<String> partitionColumns,
        TextOptions textOptions) {
    static final TableDeclaration EMPTY = new TableDeclaration(null, Map.of(), true, null, TextOptions.UNDECLARED);

    private static final int MAX_SIZE_BYTES = 1 << 20;
    private static final int MAX_SKIP_ROW_COUNT = 10_000;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();
    private static final ImmutableMap<String, FileKind> FORMATS = ImmutableMap.of(
            "csv", FileKind.CSV, "jsonl", FileKind.JSON_LINES, "parquet", FileKind.PARQUET, "orc", FileKind.PARQUET);

    private record Rule(String expected, Predicate<JsonNode> test) {}

    private static final Rule BOOLEAN_RULE = new Rule("true or false", JsonNode::isBoolean);
    private static final Rule STRINGS_RULE = new Rule(
            "an array of strings", node -> node.isArray() && node.valueStream().allMatch(JsonNode::isString));
    private static final ImmutableMap<String, Rule> RULES = ImmutableMap.<String, Rule>builder()
            .put(
                    "columns",
                    new Rule(
                            "an object such as {\"zip\": \"varchar\"}",
                            node -> node.isObject() && node.valueStream().allMatch(JsonNode::isString)))
            .put("inferColumns", BOOLEAN_RULE)
            .put("partitionColumns", STRINGS_RULE)
            .put(
                    "format",
                    new Rule(
                            "one of " + FORMATS.keySet(),
                            node -> node.isString() && FORMATS.containsKey(node.asString())))
            .put(
                    "delimiter",
                    new Rule(
                            "one ASCII character other than a quote or a line break",
                            node -> node.isString() && node.asString().matches("[\\p{ASCII}&&[^\"\r\n]]")))
            .put("header", BOOLEAN_RULE)
            .put("totalsRow", BOOLEAN_RULE)
            .put("skipEmptyRows", BOOLEAN_RULE)
            .put("quotedEmptyIsNull", BOOLEAN_RULE)
            .put(
                    "skipRows",
                    new Rule(
                            "an integer from 0 to " + MAX_SKIP_ROW_COUNT,
                            node -> node.isInt() && node.asInt() >= 0 && node.asInt() <= MAX_SKIP_ROW_COUNT))
            .put("nullValues", STRINGS_RULE)
            .buildOrThrow();

    static TableDeclaration read(FileStorage storage, FileEntry file) {
        byte[] bytes = new byte[(int) Math.min(file.sizeBytes(), MAX_SIZE_BYTES)];
        try (InputFile input = storage.openFile(file)) {
            input.read(0, bytes, 0, bytes.length);
        }
        try {
            checkArgument(file.sizeBytes() <= MAX_SIZE_BYTES, "it has more than %s bytes", MAX_SIZE_BYTES);
            return parse(MAPPER.readTree(bytes));
        } catch (JacksonException | IllegalArgumentException | BobbinException e) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT,
                    "The declaration %s is invalid: %s".formatted(file.location(), e.getMessage()),
                    e);
        }
    }

    private static TableDeclaration parse(JsonNode root) {
        checkArgument(root.isObject(), "expected a JSON object");
        root.forEachEntry((key, value) -> {
            checkArgument(RULES.containsKey(key), "the key '%s' is not one of %s", key, RULES.keySet());
            Rule rule = requireNonNull(RULES.get(key));
            checkArgument(rule.test().test(value), "%s must be %s", key, rule.expected());
        });
        Map<String, Type> columns = new LinkedHashMap<>();
        root.path("columns")
                .forEachEntry((name, type) -> checkArgument(
                        !name.isBlank()
                                && columns.put(name.toLowerCase(Locale.ROOT), TypeParser.parseType(type.asString()))
                                        == null,
                        "the column name '%s' is blank or repeated",
                        name));
        boolean inferColumns = root.path("inferColumns").asBoolean(true);
        checkArgument(
                !columns.isEmpty() || (inferColumns && root.path("header").asBoolean(true)),
                "columns is required if header or inferColumns is false");
        return new TableDeclaration(
                root.has("format") ? FORMATS.get(root.path("format").asString()) : null,
                columns,
                inferColumns,
                root.has("partitionColumns") ? parsePartitionColumns(root, columns.keySet()) : null,
                new TextOptions(
                        root.has("delimiter") ? root.path("delimiter").asString() : null,
                        findBoolean(root, "header"),
                        root.has("skipRows") ? root.path("skipRows").asInt() : null,
                        findBoolean(root, "totalsRow"),
                        findBoolean(root, "skipEmptyRows"),
                        findBoolean(root, "quotedEmptyIsNull"),
                        List.copyOf(columns.keySet()),
                        root.path("nullValues")
                                .valueStream()
                                .map(JsonNode::asString)
                                .toList()));
    }

    private static List<String> parsePartitionColumns(JsonNode root, Set<String> columnNames) {
        List<String> names = root.path("partitionColumns")
                .valueStream()
                .map(name -> name.asString().toLowerCase(Locale.ROOT))
                .toList();
        checkArgument(
                !root.path("inferColumns").asBoolean(true), "partitionColumns requires that inferColumns is false");
        checkArgument(columnNames.containsAll(names), "columns must include the partitionColumns %s", names);
        checkArgument(
                FORMATS.get(root.path("format").asString("parquet")) == FileKind.PARQUET,
                "partitionColumns requires the format parquet or orc");
        return names;
    }

    private static @Nullable Boolean findBoolean(JsonNode root, String key) {
        return root.has(key) ? root.path(key).asBoolean() : null;
    }

    /** Returns the table's columns: those that its files store, other declared ones, and then the partition keys. */
    List<Column> resolveColumns(Map<String, Type> storedTypes, List<PartitionPath> partitions) {
        Map<String, Type> partitionTypes = PartitionPath.inferTypes(partitions);
        Map<String, Type> types = new LinkedHashMap<>(inferColumns ? storedTypes : columns);
        types.putAll(Maps.filterKeys(columns, name -> !partitionTypes.containsKey(name)));
        partitionTypes.forEach(types::putIfAbsent);
        types.putAll(columns);
        return types.entrySet().stream()
                .map(entry -> new Column(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the order errors by column name, for the partition keys that {@link #resolveColumns} infers as {@code varchar}. */
    Map<String, Map<List<Integer>, String>> findPartitionOrderErrors(
            Set<String> storedNames, List<PartitionPath> partitions) {
        Map<String, Map<List<Integer>, String>> errors = new LinkedHashMap<>();
        PartitionPath.collectValues(partitions).forEach((key, values) -> {
            if (!columns.containsKey(key)
                    && !(inferColumns && storedNames.contains(key))
                    && PartitionPath.inferType(values) instanceof VarcharType) {
                PartitionOrder.findCause(values)
                        .ifPresent(cause -> errors.put(key, Map.of(List.of(), describeOrderError(cause))));
            }
        });
        return errors;
    }

    static String describeOrderError(String cause) {
        return "it is read as text because it has %s. Convert it in the query, or declare its type in %s, as varchar to compare the text"
                .formatted(cause, TextOptions.DECLARATION_FILE_NAME);
    }
}
