package dev.bobbin.functions;

import static dev.bobbin.functions.signature.FunctionProperty.FAILS_EXPLICITLY;
import static dev.bobbin.functions.signature.FunctionProperty.NONDETERMINISTIC;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.DoubleKernels;
import dev.bobbin.functions.kernel.EncodedErrors;
import dev.bobbin.functions.kernel.Extremes;
import dev.bobbin.functions.kernel.Kernel;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.kernel.RowKernel;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Operators;
import java.util.Arrays;
import java.util.List;

/** The functions that accept values of any type. */
final class GeneralFunctions {
    private static final String DIALECT_VERSION = "483";

    private GeneralFunctions() {}

    static void declareFunctions(Declarations functions) {
        functions
                .define("greatest", "Greatest argument, or null if any is null")
                .addKernel("(E:orderable...) -> E", call -> createExtreme(call, true));
        functions
                .define("least", "Least argument, or null if any is null")
                .addKernel("(E:orderable...) -> E", call -> createExtreme(call, false));
        functions
                .define("typeof", "Name of the argument's type")
                .acceptNulls()
                .addScalar("(T) -> varchar", (in, out) -> out.writeString(TypeNames.getQuotedName(in.getType(0))));
        functions
                .define("version", "Version of Trino whose SQL dialect the engine implements")
                .addScalar("() -> varchar", (_, out) -> out.writeString(DIALECT_VERSION));
        functions
                .define("current_groups", "Groups of the session's user")
                .addScalar("() -> array(varchar)", (in, out) -> {
                    in.getCall().session().getIdentity().getKnownGroups().forEach(out.getElements()::writeString);
                    out.finish();
                });
        functions
                .define(Operators.CALL_SITE, "First argument")
                .mark(NONDETERMINISTIC)
                .acceptNulls()
                .addKernel("(T, bigint) -> T", KernelFactory.IDENTITY);
        for (String name :
                List.of(Operators.ROW_VALUE, Operators.SPECULATIVE, Operators.UNCHECKED, Operators.IN_RANGE)) {
            functions.define(name, "Argument").addKernel("(T) -> T", KernelFactory.IDENTITY);
        }
        functions
                .define(Operators.HASH, "Hash of a value")
                .mark(FunctionProperty.NEVER_FAILS)
                .addKernel("(T:comparable) -> bigint", call -> (arguments, size, _) -> {
                    long[] hashes = new long[size];
                    ValueHasher.hashRows(call.argumentTypes(), new Batch(size, arguments), hashes);
                    Arrays.setAll(hashes, row -> hashes[row] >>> Integer.SIZE);
                    return new LongVector(size, hashes, null);
                });
        functions
                .define(Operators.ORDINAL, "Representation of a value")
                .mark(FunctionProperty.NEVER_FAILS)
                .addKernel("(T) -> bigint", KernelFactory.IDENTITY);
        functions
                .define(Operators.RAISE, "Raises an encoded error")
                .acceptNulls()
                .addKernel(
                        "(varchar) -> boolean", _ -> (arguments, _, _) -> EncodedErrors.raiseFirstError(arguments[0]));
        functions
                .define("fail", "Fails the query with a message")
                .mark(FAILS_EXPLICITLY)
                .mark(NONDETERMINISTIC)
                .addScalar("(varchar) -> unknown", (in, _) -> {
                    throw new BobbinException(StandardErrorCode.GENERIC_USER_ERROR, in.getString(0));
                });
    }

    private static Kernel createExtreme(BoundCall call, boolean greatest) {
        if (call.argumentTypes().size() != 2 || !Types.isFloatingPoint(call.returnType())) {
            return new RowKernel(call, (in, out) -> writeExtreme(in, greatest, out));
        }
        return DoubleKernels.createBinary(
                        greatest
                                ? (left, right) -> right > left || Double.isNaN(left) ? right : left
                                : (left, right) -> right < left || Double.isNaN(left) ? right : left)
                .create(call);
    }

    private static void writeExtreme(Arguments in, boolean greatest, Output out) {
        int best = 0;
        for (int i = 1; i < in.getCount(); i++) {
            best = Extremes.isMoreExtreme(
                            greatest, in.getType(0), in.getVector(i), in.getRow(), in.getVector(best), in.getRow())
                    ? i
                    : best;
        }
        out.copy(in.getVector(best), in.getRow());
    }
}
