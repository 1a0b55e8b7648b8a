package dev.bobbin.formats.text;

import dev.bobbin.core.error.Texts;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    record Scalar(JsonToken token, String text) implements JsonValue {}

    record Elements(List<JsonValue> values) implements JsonValue {}

    record Members(Map<String, JsonValue> values) implements JsonValue {}

    /**
     * Parses the value at the start of {@code data[start..end)}.
     *
     * @throws JacksonException if the value is invalid or repeats a key
     */
    static JsonValue parse(byte[] data, int start, int end) {
        try (JsonParser parser = createParser(data, start, end)) {
            parser.nextToken();
            return readValue(parser);
        }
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
            Map<String, JsonValue> values = new LinkedHashMap<>();
            for (String key = parser.nextName(); key != null; key = parser.nextName()) {
                parser.nextToken();
                if (values.put(key, readValue(parser)) != null) {
                    throw new StreamReadException(parser, describeRepeatedKey(key));
                }
            }
            return new Members(values);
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
