package dev.bobbin.plan.node;

import dev.bobbin.core.type.Type;
import java.util.List;

/**
 * Evaluates {@code window} for the morsel's ranges of a {@code StageOutput.WindowRanges} stage, which the window's input
 * reads. The morsel also reads the other ranges that its frames reach, and takes counts and aggregate states from
 * {@code summaries} for the remaining ones.
 *
 * @param summaries the {@link RangeSummaries} of all ranges; a {@link SharedRead} in a fragment
 */
public record RangeWindow(Window window, PlanNode summaries) implements PlanNode {
    @Override
    public List<Type> getOutputTypes() {
        return window.getOutputTypes();
    }

    @Override
    public List<PlanNode> getInputs() {
        return List.of(window.input(), summaries);
    }

    @Override
    public RangeWindow withInputs(List<PlanNode> inputs) {
        return new RangeWindow(window.withInput(inputs.get(0)), inputs.get(1));
    }
}
