package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import java.util.List;

/**
 * May drop the rows whose rank among the morsel's rows exceeds the rank limit of {@code window}, whose input it reads. Their
 * rank among all rows is no smaller. Which of them it drops depends on the data alone.
 */
public record RankFilter(Window window) implements UnaryNode {
    @Override
    public PlanNode input() {
        return window.input();
    }

    @Override
    public List<Type> getOutputTypes() {
        return input().getOutputTypes();
    }

    @Override
    public RankFilter withInput(PlanNode newInput) {
        return new RankFilter(window.withInput(newInput));
    }
}
