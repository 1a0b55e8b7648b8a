package dev.bobbin.formats.text;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.thread.ThreadControl;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** A JSON value whose numbers keep their text. */
sealed interface JsonValue {
    /** Python's {@code json.dumps} writes {@code NaN} and {@code Infinity}. */
    JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /** A larger container keeps its text and parses a child at each access, since a tree has about 25 times the size of its text. */
    int MAX_TREE_BYTES = 64 << 10;

    /** The keys of one object are in memory together. */
    long MAX_KEY_COUNT = Runtime.getRuntime().maxMemory() / 2048;

    record Scalar(JsonToken token, String text) implements JsonValue {}

    record Elements(Iterable<JsonValue> values) implements JsonValue {}

    record Members(Map<String, JsonValue> values) implements JsonValue {}

    /**
     * Parses the value at the start of {@code data[start..end)}.
     *
     * @throws JacksonException if the value is invalid or repeats a key. The access to a child may throw it instead
     */
    static JsonValue parse(byte[] data, int start, int end) {
        try (JsonParser parser = createParser(data, start, end)) {
            parser.nextToken();
            if (end - start <= MAX_TREE_BYTES || !parser.currentToken().isStructStart()) {
                return readValue(parser);
            }
            if (parser.currentToken() == JsonToken.START_ARRAY) {
                return new Elements(() -> iterateElements(data, start, end));
            }
            return new Members(
                    Maps.transformValues(readMembers(parser, () -> skipChild(parser, data, start)), Supplier::get));
        }
    }

    private static Iterator<JsonValue> iterateElements(byte[] data, int start, int end) {
        JsonParser parser = createParser(data, start, end);
        parser.nextToken();
        return new AbstractIterator<>() {
            @Override
            protected @Nullable JsonValue computeNext() {
                if (parser.nextToken() != JsonToken.END_ARRAY) {
                    return skipChild(parser, data, start).get();
                }
                parser.close();
                return endOfData();
            }
        };
    }

    /** Moves past the current value of {@code parser}, which began at {@code data[parserStart]}, and returns its loader. */
    private static Supplier<JsonValue> skipChild(JsonParser parser, byte[] data, int parserStart) {
        ThreadControl.yieldIfNeeded();
        if (!parser.currentToken().isStructStart()) {
            JsonValue scalar = readValue(parser);
            return () -> scalar;
        }
        int start = parserStart + (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        int end = parserStart + (int) parser.currentTokenLocation().getByteOffset() + 1;
        return () -> parse(data, start, end);
    }

    private static <T> Map<String, T> readMembers(JsonParser parser, Supplier<T> valueReader) {
        Map<String, T> values = new LinkedHashMap<>();
        for (String key = parser.nextName(); key != null; key = parser.nextName()) {
            parser.nextToken();
            if (values.put(key, valueReader.get()) != null) {
                throw new StreamReadException(parser, describeRepeatedKey(key));
            }
            if (values.size() > MAX_KEY_COUNT) {
                throw new BobbinException(
                        StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                        "A JSON object has more than %d keys, the limit for this node's heap".formatted(MAX_KEY_COUNT));
            }
        }
        return values;
    }

    static JsonParser createParser(byte[] data, int start, int end) {
        return FACTORY.createParser(ObjectReadContext.empty(), data, start, end - start);
    }

    static String describeRepeatedKey(String key) {
        return "the key '%s' is repeated".formatted(Texts.truncate(key, 100, "..."));
    }

    /** Returns a scalar's text without quotes, or a container's JSON text. */
    default String toText() {
        if (this instanceof Scalar scalar) {
            return scalar.text();
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            writeValue(this, generator);
        }
        return text.toString();
    }

    private static JsonValue readValue(JsonParser parser) {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            List<JsonValue> values = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                values.add(readValue(parser));
            }
            return new Elements(values);
        }
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            return new Members(readMembers(parser, () -> readValue(parser)));
        }
        return new Scalar(parser.currentToken(), parser.getString());
    }

    private static void writeValue(JsonValue value, JsonGenerator generator) {
        switch (value) {
            case Scalar(JsonToken token, String text)
            when token == JsonToken.VALUE_STRING -> generator.writeString(text);
            case Scalar scalar -> generator.writeRawValue(scalar.text());
            case Elements elements -> {
                generator.writeStartArray();
                elements.values().forEach(element -> writeValue(element, generator));
                generator.writeEndArray();
            }
            case Members members -> {
                generator.writeStartObject();
                members.values().forEach((key, member) -> writeValue(member, generator.writeName(key)));
                generator.writeEndObject();
            }
        }
    }
}
