package dev.bobbin.connectors.delta.kernel;

import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads some fields of the objects in a log file. The others can be large, as is the list of all files in a checksum file. */
public final class LogJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private LogJson() {}

    public static JsonParser createParser(InputStream input) {
        return MAPPER.createParser(input);
    }

    /** Returns the top-level fields of the next object whose names {@code isRead} accepts, or null at the end of the file. */
    public static @Nullable Map<String, Object> readNextObject(JsonParser parser, Predicate<String> isRead) {
        JsonToken token = parser.nextToken();
        if (token == null) {
            return null;
        }
        if (token != JsonToken.START_OBJECT) {
            throw new StreamReadException(parser, "Expected a JSON object");
        }
        Map<String, Object> fields = new HashMap<>();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (isRead.test(name)) {
                fields.put(name, MAPPER.readValue(parser, Object.class));
            } else {
                parser.skipChildren();
            }
        }
        return fields;
    }
}
