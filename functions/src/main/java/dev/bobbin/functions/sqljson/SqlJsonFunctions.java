package dev.bobbin.functions.sqljson;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static dev.bobbin.functions.kernel.FunctionErrorCode.JSON_INPUT_CONVERSION_ERROR;
import static dev.bobbin.functions.kernel.FunctionErrorCode.JSON_OUTPUT_CONVERSION_ERROR;
import static dev.bobbin.functions.kernel.FunctionErrorCode.JSON_VALUE_RESULT_ERROR;
import static dev.bobbin.functions.kernel.FunctionErrorCode.PATH_EVALUATION_ERROR;
import static dev.bobbin.functions.sqljson.JsonItems.NODES;

import com.google.common.collect.Lists;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.json.JsonWriter;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.DynamicCalls;
import dev.bobbin.functions.kernel.Errors;
import dev.bobbin.functions.kernel.FunctionErrorCode;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.sqljson.PathQuery.Fallback;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Literal;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The functions that the analyzer lowers the SQL/JSON syntax to. The first argument of a path function is an encoded
 * {@link PathQuery}. Its last arguments are the document and the parameters of the path.
 */
public final class SqlJsonFunctions {
    /** Marks text, or bytes with the name of their charset, as FORMAT JSON. The function that reads it validates it. */
    public static final String INPUT = "$json_input";

    public static final String EXISTS = "$json_exists";

    /** Its lambdas ignore their parameter, and compute the defaults ON EMPTY and ON ERROR. */
    public static final String VALUE = "$json_value";

    /** Further arguments: the array wrapper, whether to omit quotes, and the name of the result's charset. */
    public static final String QUERY = "$json_query";

    /** Returns each item with its number from 1, for JSON_TABLE. A path function accepts such an item as its document. */
    public static final String ITEMS = "$json_items";

    /** Arguments: the name of the result's charset, whether to keep nulls, and the elements. */
    public static final String ARRAY = "$json_array";

    /** Like {@link #ARRAY}, with a key before each value. */
    public static final String OBJECT = "$json_object";

    private static final int EMPTY_DEFAULT_ARGUMENT = 1;
    private static final int ERROR_DEFAULT_ARGUMENT = 2;
    private static final Vector IGNORED_PARAMETER = Vector.of(SimpleType.BOOLEAN, List.of(Value.NULL));

    private final JsonWriter writer = new JsonWriter();

    private interface PathFunction {
        void apply(PathEvaluator path, Arguments in, Output out);
    }

    private SqlJsonFunctions() {}

    public static void declareFunctions(Declarations functions) {
        functions
                .define(INPUT, "JSON text that is not validated yet")
                .addKernel("(varchar) -> json", KernelFactory.IDENTITY)
                .addScalar(
                        "(varbinary, varchar) -> json",
                        (in, out) -> out.writeString(new String(in.getBytes(0), Charset.forName(in.getString(1)))));
        functions
                .define(EXISTS, "Whether a path finds an item")
                .acceptNulls()
                .addKernel("(varbinary, ANY...) -> boolean", bindPath(1, SqlJsonFunctions::writeExists));
        functions
                .define(VALUE, "The scalar that a path finds")
                .acceptNulls()
                .addKernel(
                        "(varbinary, function(boolean, T), function(boolean, T), ANY...) -> T",
                        bindPath(3, SqlJsonFunctions::writeValue));
        functions
                .define(QUERY, "The JSON text that a path finds")
                .acceptNulls()
                .addKernel(
                        "(varbinary, varchar, boolean, varchar, ANY...) -> varchar",
                        call -> bindPath(4, new SqlJsonFunctions()::writeQuery).create(call));
        functions
                .define(ITEMS, "The items that a path finds")
                .acceptNulls()
                .addKernel(
                        "(varbinary, ANY...) -> array(row(varbinary, bigint))",
                        call -> bindPath(1, new SqlJsonFunctions()::writeItems).create(call));
        functions
                .define(ARRAY, "A JSON array")
                .acceptNulls()
                .addBoundScalar("(varchar, ANY...) -> varchar", _ -> new SqlJsonFunctions()::writeArray);
        functions
                .define(OBJECT, "A JSON object")
                .acceptNulls()
                .addBoundScalar("(varchar, ANY...) -> varchar", _ -> new SqlJsonFunctions()::writeObject);
    }

    /** Returns whether {@code call} evaluates a path with {@code datetime()}, or one that is not known. */
    public static boolean parsesDateTimes(Expression.Call call) {
        return isPathFunction(call.name())
                && (!(call.arguments().getFirst() instanceof Literal literal
                                && literal.value() instanceof Value.BytesValue(byte[] encoded))
                        || RecordCodec.decode(encoded, PathQuery.class)
                                .root()
                                .containsKind(PathExpression.Kind.DATETIME));
    }

    public static boolean isPathFunction(String name) {
        return List.of(EXISTS, VALUE, QUERY, ITEMS).contains(name);
    }

    private static KernelFactory bindPath(int documentIndex, PathFunction function) {
        return KernelFactory.bind(call -> {
            byte[] encoded =
                    ((Value.BytesValue) Objects.requireNonNull(call.constants().get(0))).value();
            PathEvaluator path = new PathEvaluator(RecordCodec.decode(encoded, PathQuery.class), call.dynamicCalls());
            return (in, out) -> {
                if (in.isNull(documentIndex)) {
                    out.writeNull();
                } else {
                    function.apply(path, in, out);
                }
            };
        });
    }

    /** Returns the ON ERROR clause, or throws {@code error} if that clause does not handle it. */
    private static Fallback handleError(PathEvaluator path, BobbinException error) {
        if (path.getQuery().onError() == Fallback.ERROR
                || Stream.of(
                                JSON_INPUT_CONVERSION_ERROR,
                                PATH_EVALUATION_ERROR,
                                JSON_OUTPUT_CONVERSION_ERROR,
                                JSON_VALUE_RESULT_ERROR)
                        .noneMatch(error.getFailure()::hasCode)) {
            throw error;
        }
        return path.getQuery().onError();
    }

    /** Returns the ON EMPTY clause, or throws an error with {@code code}, which ON ERROR must not handle. */
    private static Fallback handleEmpty(PathEvaluator path, FunctionErrorCode code) {
        if (path.getQuery().onEmpty() == Fallback.ERROR) {
            throw Errors.create(code, "JSON path found no items");
        }
        return path.getQuery().onEmpty();
    }

    private static void writeExists(PathEvaluator path, Arguments in, Output out) {
        try {
            out.writeBoolean(!path.findItems(in, 1).isEmpty());
        } catch (BobbinException e) {
            Fallback fallback = handleError(path, e);
            out.writeTernary(fallback == Fallback.NULL ? null : fallback == Fallback.TRUE);
        }
    }

    private static void writeValue(PathEvaluator path, Arguments in, Output out) {
        try {
            List<JsonNode> items = path.findItems(in, 3);
            if (!items.isEmpty()) {
                writeScalar(items, in.getCall().dynamicCalls(), out);
                return;
            }
        } catch (BobbinException e) {
            writeDefault(handleError(path, e), ERROR_DEFAULT_ARGUMENT, in, out);
            return;
        }
        try {
            writeDefault(handleEmpty(path, JSON_VALUE_RESULT_ERROR), EMPTY_DEFAULT_ARGUMENT, in, out);
        } catch (BobbinException e) {
            if (!Errors.isCaughtByTry(e) || path.getQuery().onError() == Fallback.ERROR) {
                throw e;
            }
            writeDefault(path.getQuery().onError(), ERROR_DEFAULT_ARGUMENT, in, out);
        }
    }

    private static void writeScalar(List<JsonNode> items, DynamicCalls calls, Output out) {
        if (items.size() > 1) {
            throw Errors.create(JSON_VALUE_RESULT_ERROR, "JSON path found multiple items");
        }
        if (items.getFirst().isNull()) {
            out.writeNull();
            return;
        }
        Literal value = JsonItems.findSqlValue(items.getFirst());
        if (value == null) {
            throw Errors.create(JSON_VALUE_RESULT_ERROR, "JSON path found an item that is not a SQL scalar");
        }
        try {
            out.writeValue(calls.cast(value, out.getType()).value());
        } catch (BobbinException e) {
            throw Errors.isUserError(e)
                    ? Errors.create(
                            JSON_VALUE_RESULT_ERROR,
                            "Cannot cast the " + value.type() + " that the JSON path found to " + out.getType())
                    : e;
        }
    }

    private static void writeDefault(Fallback fallback, int lambdaIndex, Arguments in, Output out) {
        if (fallback == Fallback.NULL) {
            out.writeNull();
        } else {
            out.copy(in.getCall().getLambda(lambdaIndex).apply(new int[] {in.getRow()}, 1, IGNORED_PARAMETER), 0);
        }
    }

    private void writeQuery(PathEvaluator path, Arguments in, Output out) {
        JsonNode result = findQueryResult(path, in);
        if (result == null) {
            out.writeNull();
        } else if (in.getBoolean(2) && result.isString()) {
            out.writeBytes(result.stringValue().getBytes(Charset.forName(in.getString(3))));
        } else {
            JsonItems.write(result, in.getString(3), writer, out);
        }
    }

    private static @Nullable JsonNode findQueryResult(PathEvaluator path, Arguments in) {
        try {
            List<JsonNode> values = Lists.transform(path.findItems(in, 4), JsonItems::toJsonValue);
            if (!values.isEmpty()) {
                return applyWrapper(values, in.getString(1));
            }
        } catch (BobbinException e) {
            return createEmptyContainer(handleError(path, e));
        }
        return createEmptyContainer(handleEmpty(path, JSON_OUTPUT_CONVERSION_ERROR));
    }

    private static JsonNode applyWrapper(List<JsonNode> values, String wrapper) {
        if (wrapper.equals("UNCONDITIONAL")
                || (wrapper.equals("CONDITIONAL")
                        && (values.size() > 1 || !values.getFirst().isContainer()))) {
            return NODES.arrayNode().addAll(values);
        }
        if (values.size() > 1) {
            throw Errors.create(JSON_OUTPUT_CONVERSION_ERROR, "JSON path found multiple items");
        }
        return values.getFirst();
    }

    private static @Nullable JsonNode createEmptyContainer(Fallback fallback) {
        return fallback == Fallback.NULL
                ? null
                : fallback == Fallback.EMPTY_ARRAY ? NODES.arrayNode() : NODES.objectNode();
    }

    private void writeItems(PathEvaluator path, Arguments in, Output out) {
        List<JsonNode> values = List.of();
        try {
            values =
                    path.findItems(in, 1).stream().map(JsonItems::toContextItem).toList();
        } catch (BobbinException e) {
            handleError(path, e);
        }
        Output entries = out.getElements();
        for (int index = 0; index < values.size(); index++) {
            JsonItems.writeContextItem(values.get(index), writer, entries.getField(0));
            entries.getField(1).writeLong(index + 1L);
            entries.finish();
        }
        out.finish();
    }

    private void writeArray(Arguments in, Output out) {
        ArrayNode array = NODES.arrayNode();
        for (int index = 2; index < in.getCount(); index++) {
            if (in.getBoolean(1) || !in.isNull(index)) {
                array.add(JsonItems.toJsonValue(JsonItems.readArgument(in, index)));
            }
        }
        JsonItems.write(array, in.getString(0), writer, out);
    }

    private void writeObject(Arguments in, Output out) {
        ObjectNode object = NODES.objectNode();
        for (int index = 2; index < in.getCount(); index += 2) {
            requireArgument(!in.isNull(index), "A key of JSON_OBJECT is null");
            if ((in.getBoolean(1) || !in.isNull(index + 1))
                    && object.replace(in.getString(index), JsonItems.toJsonValue(JsonItems.readArgument(in, index + 1)))
                            != null) {
                throw createInvalidArgumentError("Duplicate key in JSON_OBJECT: %s", in.getString(index));
            }
        }
        JsonItems.write(object, in.getString(0), writer, out);
    }
}
