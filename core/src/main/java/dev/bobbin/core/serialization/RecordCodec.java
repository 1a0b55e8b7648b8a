package dev.bobbin.core.serialization;

import static java.util.Objects.requireNonNull;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Serializes records in the Smile format. Only record components are written. A sealed interface needs
 * {@code @JsonTypeInfo(use = SIMPLE_NAME)}, which makes the simple names of its records part of the format. Decoding is
 * strict: a missing or unknown component is an error, and so is a null unless the component is {@code @Nullable}. Any string
 * survives, whatever its length or content. Every method reports its failure as a {@link SerializationException}.
 */
public final class RecordCodec {
    /** Jackson recurses for each record and list. Its default of 500 levels can overflow a 1 MB stack. */
    private static final int MAX_DEPTH = 200;

    private static final int MAX_PLAN_DEPTH = 4_000;
    private static final long PLAN_STACK_BYTES = 32L << 20;

    private static final SmileMapper MAPPER = createMapper(MAX_DEPTH);
    private static final SmileMapper PLAN_MAPPER = createMapper(MAX_PLAN_DEPTH);
    private static final ThreadFactory PLAN_THREADS = Thread.ofPlatform()
            .name("plan-codec-", 0)
            .daemon()
            .stackSize(PLAN_STACK_BYTES)
            .factory();

    private RecordCodec() {}

    public static byte[] encode(Object value) {
        return write(MAPPER, value);
    }

    /** Writes the encoding without holding it in memory, and closes {@code output}. */
    public static void encodeTo(OutputStream output, Object value) {
        writeTo(MAPPER, output, value);
    }

    /** Decodes all of {@code input} without holding it in memory, and closes it. */
    public static <T> T decodeFrom(InputStream input, Class<T> type) {
        return read(() -> MAPPER.readValue(input, type), type);
    }

    /** Like {@link #encode}, but also proves that the result can be decoded as {@code type}. */
    public static <T> byte[] encodeVerified(T value, Class<T> type) {
        byte[] encoded = encode(value);
        var _ = decode(encoded, type);
        return encoded;
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        return read(MAPPER, bytes, type);
    }

    /** Like {@link #encode}, for a record that holds plan nodes or expressions and may nest up to 4,000 levels. */
    public static byte[] encodePlan(Object value) {
        return runOnSufficientStack(mapper -> write(mapper, value));
    }

    /** Returns whether {@link #encode} gives at most {@code limitBytes}. It keeps no output, and stops at the limit. */
    public static boolean fitsIn(Object value, long limitBytes) {
        return encodesWithin(MAPPER, value, limitBytes);
    }

    /** Like {@link #fitsIn(Object, long)}, for {@link #encodePlan}. */
    public static boolean planFitsIn(Object value, long limitBytes) {
        return runOnSufficientStack(mapper -> encodesWithin(mapper, value, limitBytes));
    }

    private static boolean encodesWithin(SmileMapper mapper, Object value, long limitBytes) {
        LimitedSink sink = new LimitedSink(limitBytes);
        try {
            writeTo(mapper, sink, value);
        } catch (SerializationException e) {
            if (!sink.isOverLimit()) {
                throw e;
            }
        }
        return !sink.isOverLimit();
    }

    /** Decodes the result of {@link #encodePlan}. */
    public static <T> T decodePlan(byte[] bytes, Class<T> type) {
        return runOnSufficientStack(mapper -> read(mapper, bytes, type));
    }

    /** Only a value deeper than {@link #MAX_DEPTH} is processed on a thread with a larger stack. */
    private static <T> T runOnSufficientStack(Function<SmileMapper, T> operation) {
        try {
            return operation.apply(MAPPER);
        } catch (SerializationException failure) {
            if (!failure.isTooDeep()) {
                throw failure;
            }
            CompletableFuture<T> result = CompletableFuture.supplyAsync(
                    () -> operation.apply(PLAN_MAPPER),
                    task -> PLAN_THREADS.newThread(task).start());
            try {
                return result.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }
    }

    private static byte[] write(SmileMapper mapper, Object value) {
        return write(() -> mapper.writeValueAsBytes(value), value);
    }

    private static void writeTo(SmileMapper mapper, OutputStream output, Object value) {
        var _ = write(
                () -> {
                    mapper.writeValue(output, value);
                    return output;
                },
                value);
    }

    private static <T> T write(Supplier<T> writer, Object value) {
        try {
            return writer.get();
        } catch (RuntimeException e) {
            throw new SerializationException("Cannot encode " + value.getClass().getSimpleName(), e);
        }
    }

    private static <T> T read(SmileMapper mapper, byte[] bytes, Class<T> type) {
        return read(() -> mapper.readValue(bytes, type), type);
    }

    private static <T> T read(Supplier<T> reader, Class<T> type) {
        try {
            return requireNonNull(reader.get(), "The value is null");
        } catch (RuntimeException e) {
            throw new SerializationException("Cannot decode " + type.getSimpleName(), e);
        }
    }

    private static SmileMapper createMapper(int maxDepth) {
        SmileFactory factory = SmileFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .maxNestingDepth(maxDepth)
                        .build())
                .streamWriteConstraints(StreamWriteConstraints.builder()
                        .maxNestingDepth(maxDepth)
                        .build())
                .build();
        return SmileMapper.builder(factory)
                .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
                .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .enable(
                        DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                        DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                        DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .addModules(new StringModule(), new MapModule(), new NullnessModule())
                .build();
    }
}
