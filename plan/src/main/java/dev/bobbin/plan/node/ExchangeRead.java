package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import java.util.List;

/**
 * Reads the morsel's slices for {@code inputId} from the saved output of a stage.
 *
 * @param savedTypes the types of all columns that the stage wrote
 * @param outputColumns indexes into {@code savedTypes}
 */
public record ExchangeRead(int inputId, int stageId, List<Type> savedTypes, List<Integer> outputColumns)
        implements LeafNode {
    @Override
    public List<Type> getOutputTypes() {
        return outputColumns.stream().map(savedTypes::get).toList();
    }
}
