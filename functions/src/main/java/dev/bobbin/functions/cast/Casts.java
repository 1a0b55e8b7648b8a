package dev.bobbin.functions.cast;

import static dev.bobbin.core.type.SimpleType.BOOLEAN;
import static dev.bobbin.core.type.SimpleType.JSON;
import static dev.bobbin.core.type.SimpleType.UNKNOWN;
import static dev.bobbin.core.type.SimpleType.VARBINARY;
import static dev.bobbin.functions.kernel.Errors.createInvalidCastError;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueFormatter;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.KernelFactory;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.functions.sketch.HyperLogLogFunctions;
import dev.bobbin.functions.text.IpAddresses;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the implementation of an explicit cast. */
public final class Casts {
    /** These are represented as integers, but have no casts. */
    private static final Set<Type> OPAQUE_TYPES = Set.of(SimpleType.BING_TILE, SimpleType.COLOR);

    private Casts() {}

    public static void declareFunctions(Declarations functions) {
        for (String type : List.of("varchar(x)", "timestamp(p)", "timestamp(p) with time zone")) {
            functions
                    .define("date", "Value cast to DATE")
                    .addKernel(
                            "(" + type + ") -> date",
                            call -> getCast(call.getType(0), SimpleType.DATE).create(call));
        }
    }

    public static KernelFactory getCast(Type from, Type to) {
        KernelFactory cast = findCast(from, to);
        if (cast == null) {
            throw new BobbinException(StandardErrorCode.TYPE_MISMATCH, "Cannot cast " + from + " to " + to);
        }
        return cast;
    }

    /** Returns the cast, which is {@link KernelFactory#IDENTITY} if it changes no value, or null if there is none. */
    public static @Nullable KernelFactory findCast(Type from, Type to) {
        if (from.equals(to)) {
            return KernelFactory.IDENTITY;
        }
        if (from == UNKNOWN) {
            FlatVector nullValue = Vector.of(to, List.of(Value.NULL));
            return _ -> (_, size, _) -> new ConstantVector(size, nullValue);
        }
        if (OPAQUE_TYPES.contains(from) || OPAQUE_TYPES.contains(to)) {
            return null;
        }
        if (from == JSON) {
            return FromJsonCast.findCast(to);
        }
        if (to == JSON) {
            return ToJsonCast.findCast(from);
        }
        if (to == SimpleType.IPADDRESS) {
            return IpAddresses.findCast(from);
        }
        if (Types.isText(to)) {
            return TextCasts.findCastToText(from, to);
        }
        if (Types.isText(from)) {
            return TextCasts.findCastFromText(from, to);
        }
        if (from == SimpleType.NUMBER || to == SimpleType.NUMBER) {
            return to == SimpleType.NUMBER ? NumberCasts.findCastToNumber(from) : NumberCasts.findCastFromNumber(to);
        }
        if (isNumberOrBoolean(from) && isNumberOrBoolean(to)) {
            return NumericCasts.getCast(from, to);
        }
        if ((to == VARBINARY && (Types.isSketch(from) || ValueFormatter.isFormattedBytes(from)))
                || (from == VARBINARY && Types.isSketch(to))
                || (from == SimpleType.P4_HYPERLOGLOG && to == SimpleType.HYPERLOGLOG)) {
            return KernelFactory.IDENTITY;
        }
        if (from == SimpleType.HYPERLOGLOG && to == SimpleType.P4_HYPERLOGLOG) {
            return HyperLogLogFunctions.DENSE_CAST;
        }
        if (from == VARBINARY && to == SimpleType.UUID) {
            return KernelFactory.of(Casts::castBinaryToUuid);
        }
        KernelFactory containerCast = ContainerCasts.findCast(from, to);
        return containerCast != null ? containerCast : DateTimeCasts.findCast(from, to);
    }

    static boolean isNumberOrBoolean(Type type) {
        return Types.isNumeric(type) || type == BOOLEAN;
    }

    private static void castBinaryToUuid(Arguments in, Output out) {
        if (in.getSlice(0).length() != 16) {
            throw createInvalidCastError(HexFormat.of().formatHex(in.getBytes(0)), SimpleType.UUID);
        }
        out.writeSlice(in.getSlice(0));
    }
}
