package dev.bobbin.functions.math;

import static dev.bobbin.functions.kernel.Errors.requireArgument;
import static dev.bobbin.functions.signature.FunctionProperty.NONDETERMINISTIC;

import dev.bobbin.core.type.Type;
import dev.bobbin.functions.kernel.BoundCall;
import dev.bobbin.functions.kernel.DoubleKernels;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.RowFunction;
import dev.bobbin.functions.operator.NumberOperators;
import dev.bobbin.functions.signature.Declarations;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;

/**
 * The functions of real analysis, and random numbers. They avoid the transcendental functions of {@link Math}, which
 * may differ between processors, and a retry on another machine must give the same bits.
 */
public final class MathFunctions {
    private static final double LN_2 = StrictMath.log(2);

    private MathFunctions() {}

    public static void declareFunctions(Declarations functions) {
        addConstant(functions.define("e", "Euler's number"), Math.E);
        addConstant(functions.define("pi", "The constant pi"), Math.PI);
        addConstant(functions.define("nan", "Not a number"), Double.NaN);
        addConstant(functions.define("infinity", "Positive infinity"), Double.POSITIVE_INFINITY);
        addUnary(functions.define("sqrt", "Square root"), Math::sqrt);
        addUnary(functions.define("cbrt", "Cube root"), StrictMath::cbrt);
        addUnary(functions.define("exp", "Euler's number raised to a power"), Powers::exp);
        addUnary(functions.define("ln", "Natural logarithm"), StrictMath::log);
        addUnary(functions.define("log2", "Logarithm to base 2"), x -> StrictMath.log(x) / LN_2);
        addUnary(functions.define("log10", "Logarithm to base 10"), StrictMath::log10);
        addUnary(functions.define("sin", "Sine"), Sines::sin);
        addUnary(functions.define("cos", "Cosine"), Sines::cos);
        addUnary(functions.define("tan", "Tangent"), StrictMath::tan);
        addUnary(functions.define("asin", "Arc sine"), StrictMath::asin);
        addUnary(functions.define("acos", "Arc cosine"), StrictMath::acos);
        addUnary(functions.define("atan", "Arc tangent"), StrictMath::atan);
        addUnary(functions.define("sinh", "Hyperbolic sine"), StrictMath::sinh);
        addUnary(functions.define("cosh", "Hyperbolic cosine"), StrictMath::cosh);
        addUnary(functions.define("tanh", "Hyperbolic tangent"), StrictMath::tanh);
        addUnary(functions.define("degrees", "Radians converted to degrees"), Math::toDegrees);
        addUnary(functions.define("radians", "Degrees converted to radians"), Math::toRadians);
        addBinary(functions.define("atan2", "Arc tangent of y / x"), StrictMath::atan2);
        addBinary(functions.define("power|pow", "Base raised to an exponent"), Powers::pow);
        addBinary(
                functions.define("log", "Logarithm of the second argument to the base of the first"),
                (base, x) -> StrictMath.log(x) / StrictMath.log(base));
        addClassification(functions.define("is_nan", "Whether a number is NaN"), Double::isNaN);
        addClassification(functions.define("is_finite", "Whether a number is finite"), Double::isFinite);
        addClassification(functions.define("is_infinite", "Whether a number is infinite"), Double::isInfinite);
        declareRandom(functions);
    }

    private static void declareRandom(Declarations functions) {
        Declarations.Builder random = functions
                .define("random|rand", "Random number from 0 or a lower bound, below 1 or an upper bound")
                .mark(NONDETERMINISTIC)
                .addBoundScalar("() -> double", call -> {
                    SplittableRandom generator = new SplittableRandom(call.randomSeed());
                    return (_, out) -> out.writeDouble(generator.nextDouble());
                });
        for (Type type : Integers.TYPES) {
            random.addBoundScalar("(%s) -> %s".formatted(type, type), MathFunctions::createRandomInteger)
                    .addBoundScalar("(%s, %s) -> %s".formatted(type, type, type), MathFunctions::createRandomInteger);
        }
    }

    private static RowFunction createRandomInteger(BoundCall call) {
        SplittableRandom generator = new SplittableRandom(call.randomSeed());
        return (in, out) -> {
            long origin = in.getCount() > 1 ? in.getLong(0) : 0;
            long bound = in.getLong(in.getCount() - 1);
            requireArgument(
                    origin < bound,
                    "The upper bound of random must be greater than the lower bound, which defaults to 0");
            out.writeLong(generator.nextLong(origin, bound));
        };
    }

    private static void addConstant(Declarations.Builder function, double value) {
        function.addScalar("() -> double", (_, out) -> out.writeDouble(value));
    }

    private static void addUnary(Declarations.Builder function, DoubleUnaryOperator operator) {
        function.addKernel("(double) -> double", DoubleKernels.createUnary(operator));
    }

    private static void addBinary(Declarations.Builder function, DoubleBinaryOperator operator) {
        function.addKernel("(double, double) -> double", DoubleKernels.createBinary(operator));
    }

    private static void addClassification(Declarations.Builder function, DoublePredicate test) {
        function.addScalar("(double) -> boolean", (in, out) -> out.writeBoolean(test.test(in.getDouble(0))))
                .addScalar(
                        "(number) -> boolean",
                        (in, out) -> out.writeBoolean(test.test(NumberOperators.toSignOrSpecial(in.getNumber(0)))));
    }
}
