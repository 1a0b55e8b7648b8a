package dev.bobbin.functions.json;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.thread.ThreadControl;
import io.airlift.slice.Slice;
import java.io.OutputStream;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Creates the parsers and generators of JSON text. */
public final class JsonStreams {
    private static final long TREE_BYTES_PER_CHARACTER = 16;

    /** Trees are read and written recursively. */
    private static final int MAX_DEPTH = 1000;

    private static final int MAX_NUMBER_LENGTH = 10_000;

    /** All threads share Jackson's default pool of buffers, and contend for it when each row opens a parser. */
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNumberLength(MAX_NUMBER_LENGTH)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .streamWriteConstraints(StreamWriteConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .build())
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .disable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .rootValueSeparator((String) null)
            .build();

    private static final JsonMapper MAPPER = new JsonMapper(FACTORY);

    private JsonStreams() {}

    public static JsonParser createParser(Slice text) {
        return FACTORY.createParser(ObjectReadContext.empty(), text.byteArray(), text.byteArrayOffset(), text.length());
    }

    /** Fails the query if {@code error} is that of a document over a limit, which must not be taken for an invalid one. */
    public static void checkLimits(Exception error) {
        if (error instanceof StreamConstraintsException) {
            throw new BobbinException(
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    "A JSON document has over %d levels, or a number with over %d digits"
                            .formatted(MAX_DEPTH, MAX_NUMBER_LENGTH),
                    error);
        }
    }

    public static ObjectReader createTreeReader() {
        return MAPPER.readerFor(JsonNode.class);
    }

    static JsonGenerator createGenerator(OutputStream target) {
        return MAPPER.createGenerator(target);
    }

    /** Checks that the task has the memory for the tree of a JSON text of {@code length} characters. */
    public static void checkTreeSize(int length) {
        ThreadControl.checkArraySize(length * TREE_BYTES_PER_CHARACTER);
    }

    /** Applies {@code reader} to the first token of {@code text}, which must be exactly one JSON value. */
    static <T> T readDocument(Slice text, Function<JsonParser, T> reader) {
        try (JsonParser parser = createParser(text)) {
            T result = parser.nextToken() == null ? null : reader.apply(parser);
            if (result == null || parser.nextToken() != null) {
                throw createInvalidJsonError(text);
            }
            return result;
        } catch (JacksonException | NumberFormatException e) {
            checkLimits(e);
            throw createInvalidJsonError(text);
        }
    }

    private static BobbinException createInvalidJsonError(Slice text) {
        return createInvalidArgumentError("Cannot convert value to JSON: '%s'", text.toStringUtf8());
    }
}
