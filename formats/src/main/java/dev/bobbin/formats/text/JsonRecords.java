package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The rows of a JSON Lines file: one object on each line that is not blank. */
public final class JsonRecords extends AbstractIterator<TextRecord> implements TextRecords {
    private static final String SYNTAX_ERROR = "expected one JSON object on each line";

    /** The columns without a sampled value in which this range has had text, so that no later value changes their type. */
    private final Set<String> textColumns = new HashSet<>();

    private final TextFile file;
    private final long endOffset;
    private final NestedValueCounter counter = new NestedValueCounter();

    /** One parser reads consecutive lines of {@link #parsedBuffer}, from the index {@link #parserStart} on. */
    private @Nullable JsonParser parser;

    private byte @Nullable [] parsedBuffer;
    private int parserStart;

    /** The keys of the last row, as they are spelled. */
    private final List<String> keys = new ArrayList<>();

    /** The index of each of {@link #keys} by its lower-case name. Consecutive rows with equal keys share this map. */
    private Map<String, Integer> fieldIndexes = Map.of();

    /** The last {@link #fieldIndexes} that passed {@link TextRecord#requireKnownFields}. */
    private @Nullable Map<String, Integer> knownFieldIndexes;

    private int[] valueBounds = new int[16];

    public JsonRecords(TextFile file, RowRange range) {
        this.file = file;
        endOffset = range.end();
        if (range.start() > 0) {
            file.seekTo(range.start() - 1);
            int lineLength = findLineEnd() - file.getPosition();
            file.seekTo(file.getOffset() + lineLength);
        }
        file.prefetchRows(endOffset);
    }

    /** Returns the buffer index after the next CR or LF, or at the end of the file. JSON strings contain neither. */
    private int findLineEnd() {
        do {
            byte[] data = file.getBuffer();
            int index = ByteScanner.findLineBreakOr(data, file.getPosition(), data.length, '\n');
            if (index < data.length) {
                return index + 1;
            }
        } while (file.extendBuffer());
        return file.getBuffer().length;
    }

    @Override
    protected @Nullable TextRecord computeNext() {
        for (long offset = file.getOffset(); offset < endOffset; offset = file.getOffset()) {
            int end = findLineEnd();
            int start = file.getPosition();
            if (start == end) {
                break;
            }
            file.consumeRow(end);
            byte[] data = file.getBuffer();
            if (ByteScanner.isLineBreak(data[start])) {
                continue;
            }
            if (data[start] == '{' || !new String(data, start, end - start, UTF_8).isBlank()) {
                try {
                    return parseRow(data, start, end, offset);
                } catch (JacksonException e) {
                    throw createSyntaxError(offset, e.getOriginalMessage());
                }
            }
            // The line may have spaces that JSON does not allow, so the parser must start again after it.
            parsedBuffer = null;
        }
        return endOfData();
    }

    private BobbinException createSyntaxError(long offset, String cause) {
        return file.createError(offset, SYNTAX_ERROR + ": " + cause);
    }

    @SuppressWarnings("ReferenceEquality") // A buffer never changes its contents.
    private JsonParser getParser(byte[] data, int start) {
        if (parser == null || parsedBuffer != data) {
            if (parser != null) {
                parser.close();
            }
            parser = JsonValue.createParser(data, start, data.length);
            parsedBuffer = data;
            parserStart = start;
        }
        return parser;
    }

    private int getTokenStart(JsonParser tokens) {
        return parserStart + (int) tokens.currentTokenLocation().getByteOffset();
    }

    /** Checks the syntax of the line {@code data[start..end)} and locates its values, without decoding them. */
    private Row parseRow(byte[] data, int start, int end, long offset) {
        JsonParser tokens = getParser(data, start);
        if (tokens.nextToken() != JsonToken.START_OBJECT) {
            throw file.createError(offset, SYNTAX_ERROR);
        }
        int fieldCount = 0;
        boolean keysChanged = false;
        for (String key = tokens.nextName(); key != null; key = tokens.nextName()) {
            if (fieldCount == keys.size() || !keys.get(fieldCount).equals(key)) {
                keys.subList(fieldCount, keys.size()).clear();
                keys.add(key);
                keysChanged = true;
            }
            locateValue(tokens, fieldCount++, end);
        }
        int objectEnd = getTokenStart(tokens) + 1;
        if (objectEnd > end) {
            throw createSyntaxError(offset, "the object continues on the next line");
        }
        for (int index = objectEnd; index < end; index++) {
            if (!ByteScanner.isLineBreak(data[index]) && data[index] != ' ' && data[index] != '\t') {
                throw createSyntaxError(offset, "found text after the object");
            }
        }
        if (keysChanged || fieldCount < keys.size()) {
            keys.subList(fieldCount, keys.size()).clear();
            fieldIndexes = indexKeys(keys, offset);
        }
        return new Row(data, Arrays.copyOf(valueBounds, 2 * fieldCount), fieldIndexes, offset, end - start);
    }

    private void locateValue(JsonParser tokens, int fieldIndex, int lineEnd) {
        if (2 * fieldIndex == valueBounds.length) {
            valueBounds = Arrays.copyOf(valueBounds, 2 * valueBounds.length);
        }
        JsonToken token = tokens.nextToken();
        int start = getTokenStart(tokens);
        valueBounds[2 * fieldIndex] = start;
        valueBounds[2 * fieldIndex + 1] =
                token == JsonToken.VALUE_STRING || token.isStructStart() ? lineEnd : start + tokens.getStringLength();
        tokens.skipChildren();
    }

    /** Returns the index of each key by its lower-case name. */
    private Map<String, Integer> indexKeys(List<String> objectKeys, long offset) {
        Map<String, Integer> indexes = new LinkedHashMap<>();
        for (String key : objectKeys) {
            Integer previous = indexes.put(key.toLowerCase(Locale.ROOT), indexes.size());
            if (previous != null) {
                throw objectKeys.get(previous).equals(key)
                        ? createSyntaxError(offset, JsonValue.describeRepeatedKey(key))
                        : file.createError(
                                offset,
                                "two keys are named '%s' apart from letter case"
                                        .formatted(Texts.truncate(key, 100, "...")));
            }
        }
        return indexes;
    }

    @Override
    public BiPredicate<TextRecord, VectorBuilder> createCanonicalAppender(TextColumn column) {
        CanonicalParser valueParser = new CanonicalParser(column);
        boolean acceptsStrings = !Types.isNumeric(column.type()) && column.type() != SimpleType.BOOLEAN;
        return (row, builder) -> ((Row) row).appendField(column.name(), valueParser, acceptsStrings, builder);
    }

    private final class Row implements TextRecord {
        private final byte[] data;

        /** The start and the end in {@link #data} of each value. For a string or a container, the end is that of the line. */
        private final int[] bounds;

        private final Map<String, Integer> indexes;
        private final long offset;
        private final int sizeBytes;

        Row(byte[] data, int[] bounds, Map<String, Integer> indexes, long offset, int sizeBytes) {
            this.data = data;
            this.bounds = bounds;
            this.indexes = indexes;
            this.offset = offset;
            this.sizeBytes = sizeBytes;
        }

        boolean appendField(String name, CanonicalParser valueParser, boolean acceptsStrings, VectorBuilder builder) {
            Integer index = indexes.get(name);
            if (index == null) {
                return false;
            }
            int start = bounds[2 * index];
            int end = bounds[2 * index + 1];
            return switch (data[start]) {
                case '{', '[' -> false;
                case 'n' -> {
                    builder.appendNull();
                    yield true;
                }
                case '"' -> {
                    int quote = ByteScanner.findByte(data, start + 1, end, '"');
                    yield acceptsStrings
                            && ByteScanner.findByte(data, start + 1, quote, '\\') == quote
                            && valueParser.appendValue(data, start + 1, quote, builder);
                }
                default -> valueParser.appendValue(data, start, end, builder);
            };
        }

        private <T> T readField(int index, Function<JsonValue, T> reader) {
            try {
                return reader.apply(JsonValue.parse(data, bounds[2 * index], bounds[2 * index + 1]));
            } catch (JacksonException e) {
                throw createSyntaxError(offset, e.getOriginalMessage());
            }
        }

        @Override
        public void describeFields(Predicate<String> includesField, Function<String, TypeInference> inferences) {
            Maps.filterKeys(indexes, includesField::test)
                    .forEach((name, index) -> readField(index, value -> {
                        describeValue(value, inferences.apply(name));
                        return value;
                    }));
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void requireKnownFields(Set<String> columnNames) {
            if (indexes == knownFieldIndexes) {
                return;
            }
            for (String name : indexes.keySet()) {
                if (!columnNames.contains(name)) {
                    throw createError(
                            "the key '%s' is in none of the first rows of the table's files, which define its columns; declare it in %s"
                                    .formatted(Texts.truncate(name, 100, "..."), TextOptions.DECLARATION_FILE_NAME));
                }
            }
            knownFieldIndexes = indexes;
        }

        @Override
        public Optional<Value> findValue(TextColumn column) {
            counter.resetCount();
            return Optional.ofNullable(indexes.get(column.name()))
                    .map(index -> readField(index, value -> toValue(column, column.type(), value)));
        }

        @Override
        public long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public BobbinException createError(String cause) {
            return file.createError(offset, cause);
        }

        private static void describeValue(JsonValue value, TypeInference inference) {
            switch (value) {
                case JsonValue.Elements(Iterable<JsonValue> elements) -> {
                    inference.addKind(TypeInference.Kind.ARRAY);
                    elements.forEach(element -> describeValue(element, inference.getElements()));
                }
                case JsonValue.Members(Map<String, JsonValue> members) -> {
                    inference.addObject(members.keySet());
                    members.forEach((key, member) -> describeValue(member, inference.getField(key)));
                }
                case JsonValue.Scalar(JsonToken token, String text)
                when token == JsonToken.VALUE_STRING -> inference.addString(text);
                case JsonValue.Scalar(JsonToken token, String text) -> {
                    if (token != JsonToken.VALUE_NULL) {
                        inference.addLiteral(text);
                    }
                }
            }
        }

        private Value toValue(TextColumn column, Type type, JsonValue value) {
            if (value instanceof JsonValue.Scalar scalar && scalar.token() == JsonToken.VALUE_NULL) {
                return Value.NULL;
            }
            if (type instanceof ArrayType(Type elementType)
                    && value instanceof JsonValue.Elements(Iterable<JsonValue> elements)) {
                return new Value.ArrayValue(toValues(column, elementType, elements));
            }
            if (type instanceof MapType map && value instanceof JsonValue.Members(Map<String, JsonValue> members)) {
                return new Value.MapValue(
                        members.keySet().stream()
                                .<Value>map(key -> Value.of(requireWellFormed(column, key)))
                                .toList(),
                        toValues(column, map.valueType(), members.values()));
            }
            if (type instanceof RowType row && value instanceof JsonValue.Members(Map<String, JsonValue> members)) {
                Map<String, Integer> unknownFields = indexKeys(List.copyOf(members.keySet()), offset);
                List<JsonValue> children = List.copyOf(members.values());
                List<Value> values = row.fields().stream()
                        .map(field -> Optional.ofNullable(unknownFields.remove(field.name()))
                                .map(index -> toValue(column, field.type(), children.get(index)))
                                .orElse(Value.NULL))
                        .toList();
                counter.addFields(row.fields(), values);
                if (unknownFields.isEmpty()) {
                    return new Value.RowValue(values);
                }
            }
            String text = requireWellFormed(column, value.toText());
            boolean isString = value instanceof JsonValue.Scalar scalar && scalar.token() == JsonToken.VALUE_STRING;
            if (type == SimpleType.UNKNOWN) {
                TypeInference inference = new TypeInference();
                describeValue(value, inference);
                if (textColumns.contains(column.name()) || inference.getType(true) instanceof VarcharType) {
                    if (column.type() == SimpleType.UNKNOWN
                            && isString
                            && !text.isBlank()
                            && !LocalNotations.isMarker(text)) {
                        textColumns.add(column.name());
                    }
                    return Value.of(text);
                }
                throw createError(column.describeMismatch(type, text));
            }
            // A string such as "8471.30" among numbers may be a code.
            boolean mayBeCode = column.inferred() && isString && (Types.isNumeric(type) || type == SimpleType.BOOLEAN);
            return column.parseValue(type, text)
                    .filter(_ -> !mayBeCode)
                    .orElseThrow(() -> createError(column.describeMismatch(type, text)));
        }

        /** A JSON escape can spell half of a surrogate pair, which UTF-8 cannot encode. */
        private String requireWellFormed(TextColumn column, String text) {
            try {
                var _ = Utf8.encodedLength(text);
                return text;
            } catch (IllegalArgumentException _) {
                throw createError("a string in column %s has an unpaired surrogate escape, which is not valid Unicode"
                        .formatted(column.name()));
            }
        }

        private List<Value> toValues(TextColumn column, Type type, Iterable<JsonValue> values) {
            return Streams.stream(values)
                    .map(value -> {
                        counter.addValues(1);
                        return counter.addFieldsOfNull(type, toValue(column, type, value));
                    })
                    .toList();
        }
    }
}
