package dev.bobbin.functions.sqljson;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.functions.json.JsonStreams;
import dev.bobbin.functions.json.JsonWriter;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.plan.expression.Expression.Literal;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;

/** Converts the items of SQL/JSON. An item is a JSON value, or a SQL value in a {@link POJONode}, which keeps its type. */
final class JsonItems {
    static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** As in Trino, a fraction is read as a double, and text after the first value is ignored. */
    private static final ObjectReader READER =
            JsonStreams.createTreeReader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    /** No JSON text starts with this byte. */
    private static final byte SQL_VALUE_TAG = 0;

    private JsonItems() {}

    static JsonNode wrap(Literal value) {
        return NODES.pojoNode(value);
    }

    /** Returns the item of an argument. An argument of type JSON holds unvalidated text, and its null is the missing node. */
    static JsonNode readArgument(Arguments in, int index) {
        if (in.isNull(index)) {
            return in.getType(index) == SimpleType.JSON ? NODES.missingNode() : NODES.nullNode();
        }
        return in.getType(index) == SimpleType.JSON
                ? parse(in.getString(index), List.of(), NODES.nullNode())
                : wrap(new Literal(in.getType(index), in.getVector(index).getValue(in.getRow())));
    }

    /** Reads the argument that is a path's document: JSON text, or the bytes of {@link #writeContextItem}. */
    static JsonNode readDocument(Arguments in, int index, List<String> memberPrefix) {
        if (in.getType(index) == SimpleType.VARBINARY && in.getSlice(index).getByte(0) == SQL_VALUE_TAG) {
            byte[] bytes = in.getBytes(index);
            return wrap(RecordCodec.decode(Arrays.copyOfRange(bytes, 1, bytes.length), Literal.class));
        }
        // As in Trino, an empty document is written as null, but is neither comparable nor a scalar.
        return parse(in.getString(index), memberPrefix, NODES.missingNode());
    }

    /** Parses {@code text}, and omits the members that are not on the chain {@code memberPrefix}. */
    private static JsonNode parse(String text, List<String> memberPrefix, JsonNode emptyTextItem) {
        JsonStreams.checkTreeSize(text.length());
        try (JsonParser parser = READER.createParser(text)) {
            return parser.nextToken() == null ? emptyTextItem : readTree(parser, memberPrefix, 0);
        } catch (JacksonException e) {
            JsonStreams.checkLimits(e);
            throw Errors.create(
                    FunctionErrorCode.JSON_INPUT_CONVERSION_ERROR,
                    "Conversion to JSON failed: " + e.getOriginalMessage());
        }
    }

    private static JsonNode readTree(JsonParser parser, List<String> memberPrefix, int depth) {
        if (depth == memberPrefix.size() || !parser.isExpectedStartObjectToken()) {
            return switch (parser.currentToken()) {
                case VALUE_STRING -> NODES.stringNode(parser.getString());
                case VALUE_NUMBER_FLOAT -> NODES.numberNode(parser.getDoubleValue());
                case JsonToken token
                when token == JsonToken.VALUE_NUMBER_INT && parser.getNumberType() == JsonParser.NumberType.INT ->
                    NODES.numberNode(parser.getIntValue());
                default -> READER.readTree(parser);
            };
        }
        ObjectNode object = NODES.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (name.equals(memberPrefix.get(depth))) {
                object.set(name, readTree(parser, memberPrefix, depth + 1));
            } else {
                parser.skipChildren();
            }
        }
        return object;
    }

    /** Returns the SQL value of a scalar item. Null, containers and integers of more than 64 bits have none. */
    static @Nullable Literal findSqlValue(JsonNode item) {
        return switch (item.getNodeType()) {
            case POJO -> (Literal) ((POJONode) item).getPojo();
            case BOOLEAN -> new Literal(SimpleType.BOOLEAN, Value.of(item.booleanValue()));
            case STRING -> new Literal(VarcharType.VARCHAR, Value.of(item.stringValue()));
            case NUMBER ->
                item.isDouble()
                        ? new Literal(SimpleType.DOUBLE, Value.of(item.doubleValue()))
                        : item.canConvertToLong()
                                ? new Literal(
                                        item.isInt() ? SimpleType.INTEGER : SimpleType.BIGINT,
                                        Value.of(item.longValue()))
                                : null;
            default -> null;
        };
    }

    /** Returns the text of a JSON string or a SQL character string, or null for any other item. */
    static @Nullable String findText(JsonNode item) {
        if (item instanceof POJONode node
                && node.getPojo() instanceof Literal(Type type, Value value)
                && Types.isText(type)) {
            String text = value.toString();
            return type instanceof CharType fixed
                    ? text + " ".repeat(fixed.length() - text.codePointCount(0, text.length()))
                    : text;
        }
        return item.isString() ? item.stringValue() : null;
    }

    /** Returns an item as a JSON value. A date or a time has none. */
    static JsonNode toJsonValue(JsonNode item) {
        if (!(item instanceof POJONode node && node.getPojo() instanceof Literal(Type type, Value value))) {
            return replaceMissingWithNull(item);
        }
        if (type instanceof DecimalType) {
            return NODES.numberNode(new BigDecimal(ValueFormatter.format(type, value)));
        }
        return switch (value) {
            case Value.BooleanValue(boolean truth) -> NODES.booleanNode(truth);
            case Value.LongValue(long number) when Types.isIntegral(type) -> NODES.numberNode(number);
            case Value.DoubleValue(double number) ->
                type == SimpleType.REAL ? NODES.numberNode((float) number) : NODES.numberNode(number);
            case Value.BytesValue _ -> NODES.stringNode(findText(item));
            default ->
                throw Errors.create(
                        FunctionErrorCode.JSON_OUTPUT_CONVERSION_ERROR,
                        "A value of type " + type + " cannot be represented as JSON");
        };
    }

    private static JsonNode replaceMissingWithNull(JsonNode item) {
        return item.isMissingNode() ? NODES.nullNode() : item;
    }

    /** Returns the result of the path method {@code type()}. */
    static String getTypeName(JsonNode item) {
        if (!(item instanceof POJONode node && node.getPojo() instanceof Literal(Type type, Value _))) {
            return replaceMissingWithNull(item).getNodeType().name().toLowerCase(Locale.ROOT);
        }
        return switch (type) {
            case TimeType time -> time.withZone() ? "time with time zone" : "time without time zone";
            case TimestampType timestamp ->
                timestamp.withZone() ? "timestamp with time zone" : "timestamp without time zone";
            default -> Types.isNumeric(type) ? "number" : Types.isText(type) ? "string" : type.toString();
        };
    }

    static void write(JsonNode value, String charsetName, JsonWriter writer, Output out) {
        if (charsetName.equals(UTF_8.name())) {
            writer.write(generator -> generator.writeTree(value), out);
        } else {
            out.writeBytes(value.toString().getBytes(Charset.forName(charsetName)));
        }
    }

    /** Like {@link #toJsonValue}, but a SQL number keeps its type, since JSON text has no NaN and its fractions are read as doubles. */
    static JsonNode toContextItem(JsonNode item) {
        return item instanceof POJONode node && Types.isNumeric(((Literal) node.getPojo()).type())
                ? item
                : toJsonValue(item);
    }

    /** Writes a result of {@link #toContextItem} without loss, for the paths of JSON_TABLE's columns. */
    static void writeContextItem(JsonNode item, JsonWriter writer, Output out) {
        if (item instanceof POJONode node) {
            out.writeBytes(Bytes.concat(new byte[] {SQL_VALUE_TAG}, RecordCodec.encode(node.getPojo())));
        } else {
            writer.write(generator -> new InfinityGenerator(generator).writeTree(item), out);
        }
    }

    /** Writes an infinity as a number that overflows to it, instead of as a string. */
    private static final class InfinityGenerator extends JsonGeneratorDelegate {
        InfinityGenerator(JsonGenerator target) {
            super(target, false);
        }

        @Override
        public JsonGenerator writeNumber(double number) {
            return Double.isInfinite(number) ? writeNumber(number > 0 ? "1e999" : "-1e999") : super.writeNumber(number);
        }
    }
}
