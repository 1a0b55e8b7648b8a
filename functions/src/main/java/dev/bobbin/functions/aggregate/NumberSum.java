package dev.bobbin.functions.aggregate;

import dev.bobbin.core.type.Numbers;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.kernel.AggregateFunction;
import dev.bobbin.functions.kernel.Elements;
import dev.bobbin.functions.kernel.Output;
import dev.bobbin.functions.operator.NumberOperators;
import java.math.BigDecimal;
import java.util.List;

/** The sum or average of the type {@code number}. Only the result is rounded, so it does not depend on the order of the rows. */
final class NumberSum implements ObjectAccumulator.State {
    /** The text of the exact sum, and the count. */
    private static final RowType STATE_TYPE = RowType.of(List.of(VarcharType.VARCHAR, SimpleType.BIGINT));

    private static final long OBJECT_BYTES = 128;

    private final boolean isAverage;
    private Number sum = BigDecimal.ZERO;
    private long count;

    private NumberSum(boolean isAverage) {
        this.isAverage = isAverage;
    }

    static AggregateFunction create(boolean isAverage) {
        return new ObjectAccumulator.Definition(
                List.of(SimpleType.NUMBER), STATE_TYPE, SimpleType.NUMBER, Value.NULL, () -> new NumberSum(isAverage));
    }

    @Override
    public void add(Elements[] arguments, int row) {
        sum = NumberOperators.add(sum, Numbers.decode(arguments[0].getSlice(row).getBytes()));
        count++;
    }

    @Override
    public void merge(Elements states, int row) {
        sum = NumberOperators.add(sum, Numbers.parse(states.getField(row, 0).getString(0)));
        count += states.getField(row, 1).getLong(0);
    }

    @Override
    public void writeState(Output out) {
        out.getField(0).writeString(sum.toString());
        out.getField(1).writeLong(count);
        out.finish();
    }

    @Override
    public void writeResult(Output out) {
        out.writeNumber(
                isAverage
                        ? NumberOperators.divide(Numbers.normalize(sum), Numbers.normalize(BigDecimal.valueOf(count)))
                        : sum);
    }

    @Override
    public long getSizeBytes() {
        return OBJECT_BYTES
                + (sum instanceof BigDecimal finite ? finite.unscaledValue().bitLength() / Byte.SIZE : 0);
    }
}
