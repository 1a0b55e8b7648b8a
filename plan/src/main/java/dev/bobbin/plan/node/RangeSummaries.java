package dev.bobbin.plan.node;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Returns one row for each non-empty range that the input of {@code window} reads, for a {@link RangeWindow}. The
 * columns are an array of statistics, the partition and order keys of one of the range's rows, and the states.
 *
 * @param stateTypes the intermediate type of each summarized aggregate
 */
public record RangeSummaries(Window window, List<Type> stateTypes) implements UnaryNode {
    @Override
    public PlanNode input() {
        return window.input();
    }

    @Override
    public List<Type> getOutputTypes() {
        List<Type> inputTypes = input().getOutputTypes();
        List<Type> types = new ArrayList<>(List.of(new ArrayType(SimpleType.BIGINT)));
        window.getKeyColumns().forEach(column -> types.add(inputTypes.get(column)));
        types.addAll(stateTypes);
        return types;
    }

    @Override
    public RangeSummaries withInput(PlanNode newInput) {
        return new RangeSummaries(window.withInput(newInput), stateTypes);
    }
}
