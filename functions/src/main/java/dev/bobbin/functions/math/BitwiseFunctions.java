package dev.bobbin.functions.math;

import static dev.bobbin.functions.kernel.Errors.createInvalidArgumentError;
import static dev.bobbin.functions.kernel.Errors.requireArgument;

import com.google.common.primitives.Longs;
import dev.bobbin.core.type.Type;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.Integers;
import dev.bobbin.functions.kernel.LongMapKernel;
import dev.bobbin.functions.signature.Declarations;

/** The functions of the bits and digits of integers. */
public final class BitwiseFunctions {
    private static final String BINARY = "(bigint, bigint) -> bigint";

    private BitwiseFunctions() {}

    public static void declareFunctions(Declarations functions) {
        functions
                .define("bitwise_not", "Bitwise complement")
                .addKernel("(bigint) -> bigint", LongMapKernel.createFactory(value -> ~value));
        functions
                .define("bitwise_and", "Bitwise AND")
                .addKernel(BINARY, LongMapKernel.createBinaryFactory((left, right) -> left & right));
        functions
                .define("bitwise_or", "Bitwise OR")
                .addKernel(BINARY, LongMapKernel.createBinaryFactory((left, right) -> left | right));
        functions
                .define("bitwise_xor", "Bitwise XOR")
                .addKernel(BINARY, LongMapKernel.createBinaryFactory((left, right) -> left ^ right));
        functions
                .define("bit_count", "Number of set bits in a two's complement integer of a given width")
                .addScalar(BINARY, (in, out) -> {
                    long width = in.getLong(1);
                    requireArgument(
                            width >= 2 && width <= Long.SIZE, "Bits specified in bit_count must be between 2 and 64");
                    requireArgument(
                            Integers.getMagnitudeBitCount(in.getLong(0)) < width,
                            "Number must be representable with the bits specified");
                    out.writeLong(Long.bitCount(in.getLong(0) << (Long.SIZE - width)));
                });
        for (Type type : Integers.TYPES) {
            String signature = "(%s, integer) -> %s".formatted(type, type);
            int unusedBits = Integers.getUnusedBitCount(type);
            functions
                    .define("bitwise_left_shift", "Bits shifted left")
                    .addScalar(
                            signature,
                            (in, out) -> out.writeLong(
                                    in.getLong(1) >= Long.SIZE
                                            ? 0
                                            : in.getLong(0) << in.getLong(1) << unusedBits >> unusedBits));
            functions
                    .define("bitwise_right_shift", "Bits shifted right, filled with zeros")
                    .addScalar(
                            signature,
                            (in, out) -> out.writeLong(
                                    in.getLong(1) >= Long.SIZE
                                            ? 0
                                            : in.getLong(0) << unusedBits >>> in.getLong(1) >> unusedBits));
            functions
                    .define("bitwise_right_shift_arithmetic", "Bits shifted right, filled with the sign")
                    .addScalar(
                            signature,
                            (in, out) -> out.writeLong(in.getLong(0) >> Math.min(in.getLong(1), Long.SIZE - 1)));
        }
        functions
                .define("to_base", "Digits of an integer in a radix")
                .addScalar(
                        "(bigint, bigint) -> varchar(64)",
                        (in, out) -> out.writeString(Long.toString(in.getLong(0), getRadix(in))));
        functions
                .define("from_base", "Integer from its digits in a radix")
                .addScalar("(varchar(x), bigint) -> bigint", (in, out) -> {
                    String text = in.getString(0);
                    Long value = Longs.tryParse(
                            text.startsWith("+") && !text.startsWith("+-") ? text.substring(1) : text, getRadix(in));
                    if (value == null) {
                        throw createInvalidArgumentError(
                                "Not a valid base-%d number: %s", in.getLong(1), in.getString(0));
                    }
                    out.writeLong(value);
                });
    }

    private static int getRadix(Arguments in) {
        requireArgument(
                in.getLong(1) >= Character.MIN_RADIX && in.getLong(1) <= Character.MAX_RADIX,
                "Radix must be between 2 and 36");
        return (int) in.getLong(1);
    }
}
