package dev.bobbin.connectors.delta.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import dev.bobbin.connectors.delta.scan.DeletionVector;
import dev.bobbin.connectors.delta.scan.DeltaFile;
import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.connectors.delta.schema.DeltaTypes;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.table.PartitionNames;
import dev.bobbin.spi.scan.ColumnRange;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.util.VectorUtils;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A data file with the statistics of its {@code add} action.
 *
 * @param statistics JSON text, or empty
 */
record LoggedFile(DeltaFile file, String statistics) {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();
    private static final Pattern ABSOLUTE_PATH = Pattern.compile("([a-zA-Z][\\w+.-]*:)?/");
    private static final CharMatcher BELOW_DELETE = CharMatcher.inRange('\0', '~');
    private static final int BYTES_PER_FILE = 300;

    /** Some writers pass decimal bounds through a double. */
    private static final int MAX_EXACT_DECIMAL_PRECISION = 15;

    /** Writers truncate timestamp bounds to milliseconds, and historical zone offsets to minutes. */
    private static final long TIMESTAMP_MARGIN_MICROS = 61_000_000;

    /** Spark's legacy time parser policy writes earlier bounds with other zone offsets, in the Julian calendar and without their era. */
    private static final String FIRST_RELIABLE_YEAR = "1901";

    static LoggedFile create(DeltaSchema schema, AddFile action) {
        String path = PartitionNames.unescapeText(action.getPath());
        String location = ABSOLUTE_PATH.matcher(action.getPath()).lookingAt() ? path : schema.location() + "/" + path;
        Map<String, String> texts = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        texts.putAll(VectorUtils.toJavaMap(action.getPartitionValues()));
        List<Value> values = schema.partitionColumns().stream()
                .map(column -> {
                    String text = Strings.nullToEmpty(
                            texts.get(schema.getMapping(column).physicalName()));
                    return text.isEmpty()
                            ? Value.NULL
                            : DeltaTypes.parseValue(column.type(), text)
                                    .orElseThrow(() -> new IllegalArgumentException(
                                            "File %s has no valid %s for the partition column %s"
                                                    .formatted(location, column.type(), column.name())));
                })
                .toList();
        return new LoggedFile(
                new DeltaFile(
                        new FileEntry(location, action.getSize(), ""),
                        action.getModificationTime(),
                        values,
                        action.getDeletionVector().map(DeletionVector::create).orElse(null)),
                action.getStatsJson().orElse(""));
    }

    long estimateHeapBytes() {
        return (long) BYTES_PER_FILE + file.entry().location().length() + statistics.length();
    }

    /** Returns the range of each index into {@code columns}. It parses the statistics at most once, when they are first needed. */
    IntFunction<ColumnRange> createRangeReader(DeltaSchema schema, List<Column> columns) {
        Supplier<JsonNode> parsed = Suppliers.memoize(this::parseStatistics);
        return index -> {
            Column column = columns.get(index);
            return file.findConstant(schema, column)
                    .map(ColumnRange::of)
                    .orElseGet(() ->
                            readRange(parsed.get(), schema.getMapping(column).physicalName(), column.type()));
        };
    }

    private JsonNode parseStatistics() {
        try {
            return MAPPER.readTree(statistics);
        } catch (JacksonException _) {
            // Statistics are optional, and a file without them is scanned.
            return MAPPER.missingNode();
        }
    }

    private static ColumnRange readRange(JsonNode statistics, String name, Type type) {
        JsonNode nullCount = statistics.path("nullCount").path(name);
        boolean hasNullCount = nullCount.isIntegralNumber()
                && !(type instanceof ArrayType || type instanceof MapType || type instanceof RowType);
        Value minimum = readBound(statistics.path("minValues").path(name), type, false);
        Value maximum = readBound(statistics.path("maxValues").path(name), type, true);
        boolean hasBounds = !Value.isNull(minimum) && !Value.isNull(maximum);
        return new ColumnRange(
                hasBounds ? minimum : Value.NULL,
                hasBounds ? maximum : Value.NULL,
                !hasNullCount || nullCount.asLong(1) != 0,
                !hasNullCount || !nullCount.equals(statistics.path("numRecords")));
    }

    /** Returns NULL if the bound is unknown. Those of floating-point columns are, since writers disagree about NaN. */
    private static Value readBound(JsonNode bound, Type type, boolean isMaximum) {
        if (!(bound.isString() || bound.isNumber())
                || Types.isFloatingPoint(type)
                || type == SimpleType.VARBINARY
                || (type instanceof DecimalType decimal && decimal.precision() > MAX_EXACT_DECIMAL_PRECISION)) {
            return Value.NULL;
        }
        if (type instanceof VarcharType) {
            return widenTextBound(bound.asString(), isMaximum);
        }
        if ((type == SimpleType.DATE || type instanceof TimestampType)
                && bound.asString().compareTo(FIRST_RELIABLE_YEAR) < 0
                && !bound.asString().startsWith("+")) {
            return Value.NULL;
        }
        long margin = isMaximum ? TIMESTAMP_MARGIN_MICROS : -TIMESTAMP_MARGIN_MICROS;
        return switch (DeltaTypes.parseValue(type, bound.asString()).orElse(Value.NULL)) {
            case Value.LongValue(long micros) when type instanceof TimestampType -> Value.of(micros + margin);
            case Value.Int128Value(long micros, long _)
            when type instanceof TimestampType -> new Value.Int128Value(micros + margin, 0);
            case Value value -> value;
        };
    }

    /** Writers truncate text, may append a character from U+007F up, and may order by UTF-16, so only the prefix below that character is reliable. */
    private static Value widenTextBound(String text, boolean isMaximum) {
        int end = BELOW_DELETE.negate().indexIn(text);
        byte[] prefix = (end < 0 ? text : text.substring(0, end)).getBytes(UTF_8);
        if (isMaximum) {
            if (prefix.length == 0) {
                return Value.NULL;
            }
            prefix[prefix.length - 1]++;
        }
        return new Value.BytesValue(prefix);
    }
}
