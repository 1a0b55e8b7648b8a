package dev.bobbin.connectors.hive.serde;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.bobbin.connectors.hive.schema.HiveFormat;
import dev.bobbin.connectors.hive.schema.PartitionFormat;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.text.NestedValueCounter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** One JSON object on each line. Keys match names in any letter case, a missing key is NULL, and a value of another type is an error. */
final class JsonLineDecoder implements LineDecoder {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private static final Pattern INTERNAL_NAME = Pattern.compile("_col(\\d{1,9})");

    private final NestedValueCounter counter = new NestedValueCounter();
    private final List<RowType.Field> columnFields;
    private final Set<String> scannedNames;
    private final PartitionFormat format;

    JsonLineDecoder(PartitionFormat format, List<Column> columns, Set<String> scannedNames) {
        this.format = format;
        this.scannedNames = scannedNames;
        columnFields = columns.stream()
                .map(column -> new RowType.Field(column.name(), column.type()))
                .toList();
    }

    @Override
    public IntFunction<Value> decodeLine(String line) {
        try (JsonParser parser = MAPPER.createParser(line)) {
            checkArgument(parser.nextToken() == JsonToken.START_OBJECT, "the line is not a JSON object");
            counter.resetCount();
            Map<Integer, IllegalArgumentException> errors = new HashMap<>();
            List<Value> values = readFields(parser, columnFields, format.storedNames(), scannedNames::contains, errors);
            checkArgument(parser.nextToken() == null, "the line has text after its JSON object");
            return index -> {
                if (errors.containsKey(index)) {
                    throw errors.get(index);
                }
                return values.get(index);
            };
        } catch (JacksonException e) {
            throw new IllegalArgumentException("the line is not valid JSON", e);
        }
    }

    /**
     * @param positionalNames the names for which the keys {@code _col0}, {@code _col1} and so on stand in Hive's SerDe
     * @param errors receives the error of each field with an invalid value; null to throw it
     */
    private List<Value> readFields(
            JsonParser parser,
            List<RowType.Field> fields,
            List<String> positionalNames,
            Predicate<String> isScanned,
            @Nullable Map<Integer, IllegalArgumentException> errors) {
        int depth = parser.streamReadContext().getNestingDepth();
        List<Value> values = new ArrayList<>(Collections.nCopies(fields.size(), Value.NULL));
        while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            String key = parser.currentName();
            int index = findFieldIndex(fields, key);
            if (index < 0 && format.format() == HiveFormat.JSON && key.startsWith("_col")) {
                Matcher matcher = INTERNAL_NAME.matcher(key);
                int position = matcher.matches() ? Integer.parseInt(matcher.group(1)) : Integer.MAX_VALUE;
                index = position < positionalNames.size() ? findFieldIndex(fields, positionalNames.get(position)) : -1;
            }
            parser.nextToken();
            if (index < 0 || !isScanned.test(getName(fields.get(index)))) {
                parser.skipChildren();
                continue;
            }
            try {
                values.set(index, readValue(parser, fields.get(index).type(), key));
            } catch (IllegalArgumentException e) {
                if (errors == null) {
                    throw e;
                }
                errors.put(index, e);
                while (parser.streamReadContext().getNestingDepth() > depth) {
                    parser.nextToken();
                }
            }
        }
        counter.addFields(fields, values);
        return values;
    }

    private static int findFieldIndex(List<RowType.Field> fields, String name) {
        return Iterables.indexOf(fields, field -> name.equalsIgnoreCase(field.name()));
    }

    private static String getName(RowType.Field field) {
        return Objects.requireNonNull(field.name());
    }

    private Value readValue(JsonParser parser, Type type, String key) {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return Value.NULL;
        }
        return switch (type) {
            case RowType row
            when token == JsonToken.START_OBJECT ->
                new Value.RowValue(readFields(
                        parser,
                        row.fields(),
                        Lists.transform(row.fields(), JsonLineDecoder::getName),
                        _ -> true,
                        null));
            case ArrayType(Type elementType)
            when token == JsonToken.START_ARRAY -> {
                List<Value> elements = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    counter.addValues(1);
                    elements.add(counter.addFieldsOfNull(elementType, readValue(parser, elementType, key)));
                }
                yield new Value.ArrayValue(elements);
            }
            case MapType map
            when token == JsonToken.START_OBJECT -> {
                Map<Value, Value> entries = new LinkedHashMap<>();
                while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
                    counter.addValues(2);
                    Value entryKey = parseScalar(map.keyType(), parser.currentName(), key);
                    parser.nextToken();
                    entries.put(
                            entryKey,
                            counter.addFieldsOfNull(map.valueType(), readValue(parser, map.valueType(), key)));
                }
                yield new Value.MapValue(List.copyOf(entries.keySet()), List.copyOf(entries.values()));
            }
            // The SerDes disagree on whether it is text or Base64.
            case SimpleType.VARBINARY ->
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "The binary field %s of a JSON table is not supported".formatted(key));
            case VarcharType _
            when token.isStructStart() ->
                parseScalar(type, parser.readValueAsTree().toString(), key);
            default -> {
                checkArgument(token.isScalarValue(), "the value of %s is not a %s", key, type);
                yield parseScalar(type, parser.getString(), key);
            }
        };
    }

    private static Value parseScalar(Type type, String text, String key) {
        return HiveValues.parseValue(type, text)
                .orElseThrow(() -> new IllegalArgumentException("the value of %s is not a %s".formatted(key, type)));
    }
}
