package dev.bobbin.functions.cast;

import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.SimpleType.UNKNOWN;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.error.Texts;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeZones;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.functions.json.JsonStreams;
import dev.bobbin.functions.json.JsonWriter;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.ValueSet;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import io.airlift.slice.Slice;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The cast of JSON to other types. */
public final class FromJsonCast {
    private final JsonWriter writer = new JsonWriter();

    private FromJsonCast() {}

    public static @Nullable KernelFactory findCast(Type to) {
        return isSupported(to) ? KernelFactory.bind(_ -> new FromJsonCast()::convertValue) : null;
    }

    /**
     * Returns the call of {@code json_parse} that {@code call} casts, if the cast reads the text before it is normalized, as Trino's
     * does. The result then has the text's numbers and order of members, so that call must not be folded or shared by itself.
     */
    public static Optional<Call> findFusedParse(Call call) {
        return call.name().equals(Operators.CAST)
                        && call.arguments().getFirst() instanceof Call parse
                        && parse.name().equals("json_parse")
                        && !ContainerCasts.getComponentTypes(call.type()).isEmpty()
                        && !containsJson(call.type())
                ? Optional.of(parse)
                : Optional.empty();
    }

    /** Rewrites the arguments of {@code call}, or those of its {@linkplain #findFusedParse fused call}. */
    public static Call rewriteOperands(Call call, UnaryOperator<Expression> rewriter) {
        Call parse = findFusedParse(call).orElse(null);
        List<Expression> arguments = parse != null
                ? List.of(rewriteOperands(parse, rewriter))
                : call.arguments().stream().map(rewriter).toList();
        return new Call(call.name(), arguments, call.type());
    }

    private static boolean containsJson(Type type) {
        return type == JSON || ContainerCasts.getComponentTypes(type).stream().anyMatch(FromJsonCast::containsJson);
    }

    private static boolean isSupported(Type type) {
        return switch (type) {
            case ArrayType array -> isSupported(array.elementType());
            case MapType map ->
                map.keyType() != UNKNOWN && ToJsonCast.isKeyType(map.keyType()) && isSupported(map.valueType());
            case RowType row -> row.getFieldTypes().stream().allMatch(FromJsonCast::isSupported);
            default -> type == JSON || type == SimpleType.NUMBER || (type != UNKNOWN && ToJsonCast.isKeyType(type));
        };
    }

    private void convertValue(Arguments in, Output out) {
        Slice json = in.getSlice(0);
        try (JsonParser parser = JsonStreams.createParser(json)) {
            require(parser.nextToken() != null, "The text is empty");
            readValue(parser, out);
            require(parser.nextToken() == null, "Unexpected trailing token");
        } catch (JacksonException | BobbinException | NumberFormatException e) {
            JsonStreams.checkLimits(e);
            if (e instanceof BobbinException error && !Errors.isUserError(error)) {
                throw error;
            }
            throw new BobbinException(
                    StandardErrorCode.INVALID_CAST_ARGUMENT,
                    "Cannot cast '%s' to %s. %s"
                            .formatted(Texts.truncate(json.toStringUtf8(), 1000, "..."), out.getType(), e.getMessage()),
                    e);
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new BobbinException(StandardErrorCode.INVALID_CAST_ARGUMENT, message);
        }
    }

    private void readValue(JsonParser parser, Output out) {
        if (out.getType() == JSON) {
            writer.copyValue(parser, out);
        } else if (parser.hasToken(JsonToken.VALUE_NULL)) {
            out.writeNull();
        } else if (out.getType() instanceof ArrayType) {
            require(parser.isExpectedStartArrayToken(), "Expected a JSON array");
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                readValue(parser, out.getElements());
            }
            out.finish();
        } else if (out.getType() instanceof MapType) {
            readMap(parser, out);
        } else if (out.getType() instanceof RowType row) {
            readRow(parser, row, out);
        } else {
            readScalar(parser, out);
        }
    }

    private void readMap(JsonParser parser, Output out) {
        require(parser.isExpectedStartObjectToken(), "Expected a JSON object");
        int entryCount = 0;
        for (; parser.nextToken() != JsonToken.END_OBJECT; entryCount++) {
            writeText(parser.currentName(), out.getKeys());
            parser.nextToken();
            readValue(parser, out.getValues());
        }
        FlatVector keys = out.getKeys().build();
        require(
                ValueSet.of(new Elements(out.getKeys().getType(), keys, keys.size() - entryCount, entryCount))
                                .size()
                        == entryCount,
                "Duplicate keys are not allowed");
        out.finish();
    }

    private void readRow(JsonParser parser, RowType type, Output out) {
        List<@Nullable String> names = Lists.transform(type.fields(), RowType.Field::name);
        if (parser.isExpectedStartArrayToken()) {
            for (int field = 0; field < names.size(); field++) {
                require(
                        parser.nextToken() != JsonToken.END_ARRAY,
                        "The JSON array has fewer elements than the row has fields");
                readValue(parser, out.getField(field));
            }
            require(
                    parser.nextToken() == JsonToken.END_ARRAY,
                    "The JSON array has more elements than the row has fields");
            out.finish();
            return;
        }
        require(
                parser.isExpectedStartObjectToken() && !Iterables.any(type.fields(), field -> field.name() == null),
                "Expected a JSON array, or an object for a row with named fields");
        BitSet present = new BitSet();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
            String name = parser.currentName();
            int field = 0;
            while (field < names.size()
                    && !name.equalsIgnoreCase(type.fields().get(field).name())) {
                field++;
            }
            parser.nextToken();
            if (field == names.size()) {
                parser.skipChildren();
            } else {
                require(!present.get(field), "The JSON object has a field twice");
                present.set(field);
                readValue(parser, out.getField(field));
            }
        }
        for (int field = present.nextClearBit(0); field < names.size(); field = present.nextClearBit(field + 1)) {
            out.getField(field).writeNull();
        }
        out.finish();
    }

    private static void readScalar(JsonParser parser, Output out) {
        JsonToken token = parser.currentToken();
        require(token.isScalarValue(), "Expected a JSON scalar");
        if (token == JsonToken.VALUE_STRING || out.getType() instanceof VarcharType) {
            writeText(
                    token == JsonToken.VALUE_NUMBER_FLOAT
                            ? TextCasts.formatFloatingPoint(parser.getDoubleValue(), DOUBLE)
                            : parser.getString(),
                    out);
        } else if (token == JsonToken.VALUE_NUMBER_INT && Types.isIntegral(out.getType())) {
            out.writeCheckedLong(parser.getLongValue());
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT
                && !(out.getType() instanceof DecimalType)
                && out.getType() != SimpleType.NUMBER) {
            NumericCasts.writeDouble(parser.getDoubleValue(), DOUBLE, out);
        } else {
            NumericCasts.writeExact(
                    token.isNumeric()
                            ? parser.getDecimalValue()
                            : token == JsonToken.VALUE_TRUE ? BigDecimal.ONE : BigDecimal.ZERO,
                    out);
        }
    }

    private static void writeText(String text, Output out) {
        if (out.getType() instanceof VarcharType type) {
            require(text.codePointCount(0, text.length()) <= type.length(), "The text is too long");
            out.writeString(text);
        } else {
            TextCasts.writeParsed(text, TimeZones.UTC_KEY, out);
        }
    }
}
