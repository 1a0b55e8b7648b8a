package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import java.util.List;

/** Rows of expressions that refer to no column. Every morsel that runs the node produces all of them. */
public record Values(List<Type> types, List<List<Expression>> rows) implements LeafNode {
    @Override
    public List<Type> getOutputTypes() {
        return types;
    }
}
