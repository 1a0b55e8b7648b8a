package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import java.util.List;

/**
 * Returns the rows of {@code input}, which are computed once and saved for all nodes of a plan that have this {@code id}.
 * Stage planning replaces it by an {@link ExchangeRead}, so no fragment contains it.
 */
public record Materialize(int id, PlanNode input) implements UnaryNode {
    @Override
    public List<Type> getOutputTypes() {
        return input.getOutputTypes();
    }

    @Override
    public Materialize withInput(PlanNode newInput) {
        return new Materialize(id, newInput);
    }
}
