package dev.bobbin.connectors.hive.serde;

import com.google.common.primitives.Ints;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.text.NestedValueCounter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Delimited text, with another separator for each level of nesting. A missing or invalid value is NULL, and further fields are ignored. */
final class LazySimpleDecoder implements LineDecoder {
    private static final String DEEPER_SEPARATORS = "\4\5\6\7\10\13\16\17\20\21\22\23\24\25\26\27\30\31\32\34\35\36\37";
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/_\\s-]*+=*");

    private final NestedValueCounter counter = new NestedValueCounter();
    private final List<Type> types;
    private final String separators;
    private final String nullText;
    private final boolean lastColumnTakesRest;

    /** Is -1 if the table has none. */
    private final int escape;

    LazySimpleDecoder(List<Type> types, Map<String, String> properties) {
        this.types = types;
        separators = String.valueOf(new char[] {
                    parseCharacter(
                            properties.getOrDefault("field.delim", properties.getOrDefault("serialization.format", "")),
                            '\1'),
                    parseCharacter(
                            properties.getOrDefault(
                                    "collection.delim", properties.getOrDefault("colelction.delim", "")),
                            '\2'),
                    parseCharacter(properties.getOrDefault("mapkey.delim", ""), '\3')
                })
                + DEEPER_SEPARATORS;
        escape = properties.containsKey("escape.delim") ? parseCharacter(properties.get("escape.delim"), '\\') : -1;
        nullText = properties.getOrDefault("serialization.null.format", "\\N");
        lastColumnTakesRest = Boolean.parseBoolean(properties.get("serialization.last.column.takes.rest"));
    }

    /** A property has the character itself, or its decimal code. */
    private static char parseCharacter(String text, char defaultCharacter) {
        int code = text.isEmpty()
                ? defaultCharacter
                : Objects.requireNonNullElse(Ints.tryParse(text), text.codePointAt(0));
        if (code < 0 || code > Byte.MAX_VALUE) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The delimiter '%s' of a text table is not supported, since it is not ASCII".formatted(text));
        }
        return (char) code;
    }

    @Override
    public IntFunction<Value> decodeLine(String line) {
        IntFunction<Value> fields = decodeFields(types, line, 0);
        return index -> {
            counter.resetCount();
            return fields.apply(index);
        };
    }

    private IntFunction<Value> decodeFields(List<Type> fieldTypes, String text, int level) {
        List<String> fields = splitText(text, level, fieldTypes.size() + (lastColumnTakesRest ? 0 : 1));
        return index ->
                index < fields.size() ? decodeValue(fieldTypes.get(index), fields.get(index), level + 1) : Value.NULL;
    }

    private Value decodeValue(Type type, String text, int level) {
        if (text.equals(nullText)) {
            return Value.NULL;
        }
        return switch (type) {
            case ArrayType(Type elementType) ->
                new Value.ArrayValue(splitElements(text, level).stream()
                        .map(element ->
                                counter.addFieldsOfNull(elementType, decodeValue(elementType, element, level + 1)))
                        .toList());
            case MapType map -> decodeMap(map, text, level);
            case RowType row -> {
                List<Value> fields = IntStream.range(0, row.fields().size())
                        .mapToObj(decodeFields(row.getFieldTypes(), text, level))
                        .toList();
                counter.addFields(row.fields(), fields);
                yield new Value.RowValue(fields);
            }
            case SimpleType.VARBINARY -> decodeBinary(text);
            case VarcharType _, CharType _ ->
                HiveValues.parseValue(type, unescapeText(text)).orElseThrow();
            default -> HiveValues.parseValue(type, text).orElse(Value.NULL);
        };
    }

    /** An entry whose key is NULL or repeated is ignored. */
    private Value decodeMap(MapType type, String text, int level) {
        Map<Value, Value> entries = new LinkedHashMap<>();
        for (String entry : splitElements(text, level)) {
            List<String> parts = splitText(entry, level + 1, 2);
            entries.putIfAbsent(
                    decodeValue(type.keyType(), parts.getFirst(), level + 2),
                    counter.addFieldsOfNull(
                            type.valueType(),
                            parts.size() == 1
                                    ? Value.NULL
                                    : decodeValue(type.valueType(), parts.getLast(), level + 2)));
        }
        entries.remove(Value.NULL);
        return new Value.MapValue(List.copyOf(entries.keySet()), List.copyOf(entries.values()));
    }

    /** Text in either alphabet of Base64 is decoded, and any other is the value itself. */
    private static Value decodeBinary(String text) {
        if (!BASE64.matcher(text).matches()) {
            return Value.of(text);
        }
        String digits = text.replaceAll("[\\s=]", "").replace('-', '+').replace('_', '/');
        return new Value.BytesValue(Base64.getDecoder()
                .decode(digits.length() % 4 == 1 ? digits.substring(0, digits.length() - 1) : digits));
    }

    private List<String> splitElements(String text, int level) {
        List<String> elements = text.isEmpty()
                ? List.of()
                : splitText(text, level, Ints.saturatedCast(NestedValueCounter.MAX_COUNT + 1));
        counter.addValues(elements.size());
        return elements;
    }

    /** The last of {@code maxCount} parts has the rest of {@code text}. */
    private List<String> splitText(String text, int level, int maxCount) {
        if (level >= separators.length()) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A text table with more than %d levels of nesting is not supported".formatted(separators.length()));
        }
        char separator = separators.charAt(level);
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int index = 0; index < text.length() && parts.size() < maxCount - 1; index++) {
            if (text.charAt(index) == separator) {
                parts.add(text.substring(start, index));
                start = index + 1;
            } else if (text.charAt(index) == escape) {
                index++;
            }
        }
        parts.add(text.substring(start));
        return parts;
    }

    private String unescapeText(String text) {
        if (escape < 0 || text.indexOf(escape) < 0) {
            return text;
        }
        StringBuilder result = new StringBuilder();
        for (int index = 0; index < text.length(); index++) {
            boolean isEscaped = text.charAt(index) == escape && index + 1 < text.length();
            char character = text.charAt(isEscaped ? ++index : index);
            result.append(isEscaped && character == 'n' ? '\n' : isEscaped && character == 'r' ? '\r' : character);
        }
        return result.toString();
    }
}
