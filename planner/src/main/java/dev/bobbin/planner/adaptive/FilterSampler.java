package dev.bobbin.planner.adaptive;

import com.google.common.collect.Lists;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.Split;
import java.util.ArrayList;
import java.util.List;

/** The first rows of a few evenly spaced splits of {@code scan}. The saved rows that pass a runtime filter show what it drops. */
record FilterSampler(StepBuilder step, TableScan scan) {
    private static final int SPLIT_COUNT = 8;
    private static final int ROWS_PER_SPLIT = 4096;

    /** Returns a pipeline of one morsel that reads {@code column} of the sample. */
    Pipeline readColumn(int column) {
        List<PlanNode> reads = new ArrayList<>();
        List<MorselInputs> inputs = new ArrayList<>();
        for (Split split : listSplits()) {
            int inputId = step.allocateInputId();
            reads.add(new Limit(PlanTrees.selectColumn(scan.withInputId(inputId), column), 0, ROWS_PER_SPLIT));
            inputs.add(step.getMorselPlanner().readAll(new MorselSource.Splits(inputId, List.of(split))));
        }
        return new Pipeline(
                new Union(reads),
                new MorselSource.OneMorsel(MorselPlanner.merge(inputs)),
                Partitioning.NONE,
                Estimate.ofRows(countRows(), step.getRowSize(scan).selectColumns(List.of(column))));
    }

    /** Returns the part of the sample that is not in the saved stage {@code stageId}. Rows that the scan lacks count as dropped. */
    double getDroppedFraction(int stageId) {
        return 1 - step.getSizes().getRowCount(stageId) / Math.max(1, countRows());
    }

    private double countRows() {
        return listSplits().stream()
                .mapToDouble(split -> Math.min(ROWS_PER_SPLIT, split.rowCount()))
                .sum();
    }

    private List<Split> listSplits() {
        List<Split> splits = step.getSplits(scan);
        return Lists.partition(splits, Math.ceilDiv(splits.size(), SPLIT_COUNT)).stream()
                .map(range -> range.get(range.size() / 2))
                .toList();
    }
}
