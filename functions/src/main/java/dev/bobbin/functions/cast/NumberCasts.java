package dev.bobbin.functions.cast;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.kernel.KernelFactory;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The casts between the type {@code number} and the other numeric types. */
final class NumberCasts {
    private NumberCasts() {}

    static @Nullable KernelFactory findCastToNumber(Type from) {
        return switch (from) {
            case SimpleType.BOOLEAN ->
                KernelFactory.of((in, out) -> out.writeNumber(in.getBoolean(0) ? BigDecimal.ONE : BigDecimal.ZERO));
            case SimpleType.REAL -> KernelFactory.of((in, out) -> out.writeNumber((float) in.getDouble(0)));
            case SimpleType.DOUBLE -> KernelFactory.of((in, out) -> out.writeNumber(in.getDouble(0)));
            default -> Types.isNumeric(from) ? KernelFactory.of((in, out) -> out.writeNumber(in.getDecimal(0))) : null;
        };
    }

    static @Nullable KernelFactory findCastFromNumber(Type to) {
        if (!Types.isNumeric(to)) {
            return null;
        }
        return KernelFactory.of((in, out) -> {
            Number value = in.getNumber(0);
            if (value instanceof BigDecimal finite) {
                NumericCasts.writeExact(finite, out);
            } else {
                NumericCasts.writeDouble(value.doubleValue(), SimpleType.DOUBLE, out);
            }
        });
    }
}
