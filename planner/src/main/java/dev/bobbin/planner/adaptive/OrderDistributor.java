package dev.bobbin.planner.adaptive;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.node.WindowCall;
import dev.bobbin.plan.node.WindowModifiers;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.planner.logical.Calls;
import dev.bobbin.planner.logical.WindowInvocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Distributes sorts and limits. The rows of a sorted pipeline are in order if its morsels are read in index order. */
record OrderDistributor(Distributor distributor, StepBuilder step) {
    private static final long MAX_SINGLE_SCAN_ROW_COUNT = 100_000;
    /** The factor by which each round of a limited scan reads more splits than the one before. */
    private static final int ROUND_GROWTH = 16;

    Distribution distributeSort(Sort sort) {
        return distributor.distributeInput(sort, List.of(), input -> {
            Long limit = sort.limit();
            if (input.isSingleMorsel() || step.getCosts().fitsOneMorsel(input.estimate())) {
                return step.toSingleMorsel(input)
                        .withRoot(
                                sort.withInput(input.root()),
                                limit == null
                                        ? input.estimate()
                                        : input.estimate().limit(limit));
            }
            if (limit == null) {
                return distributeFullSort(sort, input);
            }
            return fitsOneMorsel((double) limit)
                    ? distributeSmallTopN(sort, limit, input)
                    : distributeLargeTopN(sort, limit, input);
        });
    }

    private boolean fitsOneMorsel(double rowCount) {
        return step.getCosts().fitsOneMorsel(Estimate.ofRows(rowCount, RowSize.of(List.of())));
    }

    /** Each morsel keeps its best rows. If those are too many for the last morsel, a step between them merges some morsels' rows each. */
    private Distribution distributeSmallTopN(Sort sort, long limit, Pipeline input) {
        int width = step.getCosts().limits().width();
        Sort partial = sort.withInput(input.root());
        if (!(sort.input() instanceof ExchangeRead && input.source() instanceof MorselSource.Producers)) {
            Pipeline best = input.withRoot(partial, input.estimate().limit((double) limit * width));
            return new Deferred(sort.withInput(step.addStage(best, new StageOutput.Single())));
        }
        // With this many morsels, each of them reads as many rows as the last one.
        double rowCount = input.estimate().rowCount();
        int morselCount = Math.clamp(Math.round(Math.sqrt(rowCount / Math.max(1, limit))), 1, width);
        if (fitsOneMorsel(rowCount - rowCount / morselCount - (double) limit * morselCount)) {
            return step.toSingleMorsel(input).withRoot(partial, input.estimate().limit((double) limit));
        }
        MorselSource morsels = new MorselSource.Assigned(
                step.getMorselPlanner().readAll(input.source()),
                step.getMorselPlanner().planEqualMorsels(input, morselCount));
        return new Deferred(sort.withInput(step.addGatheredStage(new Pipeline(
                partial, morsels, Partitioning.NONE, input.estimate().limit((double) limit * morselCount)))));
    }

    /** A limited {@code row_number} returns its rows in order, from as many morsels as have ranges within the limit. */
    private Deferred distributeLargeTopN(Sort sort, long limit, Pipeline input) {
        Window window = numberRows(sort, limit);
        return new Deferred(
                dropRowNumber(window.withInput(new WindowDistributor(distributor, step, window).addInputStage(input))));
    }

    private static Window numberRows(Sort sort, long limit) {
        WindowCall rowNumber = new WindowCall(
                WindowInvocation.ROW_NUMBER,
                List.of(),
                WindowInvocation.WHOLE_PARTITION,
                WindowModifiers.NONE,
                SimpleType.BIGINT);
        return new Window(
                sort.input(), List.of(), sort.keys(), List.of(rowNumber), limit == Long.MAX_VALUE ? null : limit);
    }

    private static Project dropRowNumber(PlanNode numbered) {
        List<Type> types = numbered.getOutputTypes();
        return new Project(numbered, List.copyOf(Expressions.referenceAll(types.subList(0, types.size() - 1))));
    }

    /** Skips a large offset in the morsels that sort the ranges. */
    private Distribution distributeOffset(Sort sort, long offset, long endRow) {
        Window window = numberRows(sort, Math.min(endRow, Objects.requireNonNullElse(sort.limit(), Long.MAX_VALUE)));
        Expression rowNumber = Expressions.referenceAll(window.getOutputTypes()).getLast();
        PlanNode rows =
                dropRowNumber(new Filter(window, Calls.compare(Operators.LESS_THAN, Calls.bigint(offset), rowNumber)));
        return distributor.distribute(rows, List.of());
    }

    /** Takes three steps: save the rows with a sample, partition them by the sample's quantiles, and sort each range. */
    private Distribution distributeFullSort(Sort sort, Pipeline input) {
        if (sort.input() instanceof ExchangeRead read) {
            StageOutput saved = step.getSizes().getSummary(read.stageId()).output();
            if (saved instanceof StageOutput.Range range && range.keys().equals(sort.keys())) {
                return input.keepPartitionsWhole().withRoot(sort.withInput(input.root()), input.estimate());
            }
            if (saved instanceof StageOutput.Sampled) {
                return new Deferred(sort.withInput(step.addRangeStage(read, input, sort.keys())));
            }
        }
        return new Deferred(sort.withInput(step.addSampledStage(input)));
    }

    /**
     * A limit over a scan runs in rounds over a growing number of splits, and stops when it has enough rows. Between
     * rounds its input is a union of the saved rounds and the scan of the other splits.
     */
    Distribution distributeLimit(Limit limit) {
        long neededRowCount = LongMath.saturatedAdd(limit.offset(), limit.count());
        if (limit.input() instanceof Sort sort && limit.offset() > 0 && !fitsOneMorsel((double) neededRowCount)) {
            return distributeOffset(sort, limit.offset(), neededRowCount);
        }
        List<PlanNode> rounds = getSavedRounds(limit.input());
        if (!rounds.isEmpty()
                && rounds.stream()
                                .mapToLong(round -> step.getSizes().getRowCount(((ExchangeRead) round).stageId()))
                                .sum()
                        >= neededRowCount) {
            return distributor.distributeInput(
                    limit.withInput(new Union(rounds)), List.of(), input -> applyLimit(limit, input));
        }
        PlanNode unread =
                rounds.isEmpty() ? limit.input() : limit.input().getInputs().getLast();
        Distribution distribution = distributor.distribute(unread, List.of());
        if (!(distribution instanceof Pipeline input)) {
            return new Deferred(limit.withInput(appendRounds(rounds, Deferred.getRemainingNode(unread, distribution))));
        }
        if (input.isSingleMorsel()
                || step.getCosts().fitsOneMorsel(input.estimate())
                || isUnfilteredScan(input, neededRowCount)) {
            return rounds.isEmpty()
                    ? applyLimit(limit, input)
                    : distributor.distributeInput(limit, List.of(), all -> applyLimit(limit, all));
        }
        Pipeline limited = input.withRoot(
                new Limit(input.root(), 0, neededRowCount),
                input.estimate()
                        .limit((double) neededRowCount
                                * step.getCosts().limits().width()));
        int splitCount = (int) Math.min(
                Integer.MAX_VALUE,
                Math.pow(ROUND_GROWTH, rounds.size()) * step.getCosts().limits().width());
        if (limit.count() < Long.MAX_VALUE
                && input.source() instanceof MorselSource.Splits source
                && splitCount < source.splits().size()) {
            List<Split> splits = source.splits().subList(0, splitCount);
            ExchangeRead round = step.addGatheredStage(new Pipeline(
                    limited.root(),
                    new MorselSource.Splits(source.inputId(), splits),
                    Partitioning.NONE,
                    limited.estimate()));
            return new Deferred(limit.withInput(appendRounds(rounds, round, skipSplits(unread, source, splitCount))));
        }
        return new Deferred(limit.withInput(appendRounds(rounds, step.addGatheredStage(limited))));
    }

    /** Returns whether one morsel reaches the limit within its first batches, however large the table is. */
    private boolean isUnfilteredScan(Pipeline input, long neededRowCount) {
        return PlanTrees.streamNodes(input.root())
                        .allMatch(node -> node instanceof Project
                                || (node instanceof TableScan scan
                                        && scan.filter().equals(Expression.TRUE)))
                && neededRowCount <= MAX_SINGLE_SCAN_ROW_COUNT
                && input.source() instanceof MorselSource.Splits source
                && source.splits().size() <= step.getCosts().limits().width() * ROUND_GROWTH;
    }

    /** Many remaining rows are saved, so that the operators above can divide them again. */
    private Distribution applyLimit(Limit limit, Pipeline input) {
        Pipeline limited = step.toSingleMorsel(input)
                .withRoot(limit.withInput(input.root()), input.estimate().limit((double) limit.count()));
        return fitsOneMorsel(limited.estimate().rowCount())
                        || limited.root().getOutputTypes().isEmpty()
                ? limited
                : new Deferred(step.addStage(limited, new StageOutput.Single()));
    }

    /** Returns all inputs but the last, if {@code node} is a union and those are reads of gathered stages. */
    private List<PlanNode> getSavedRounds(PlanNode node) {
        if (!(node instanceof Union union)) {
            return List.of();
        }
        List<PlanNode> rounds = union.inputs().subList(0, union.inputs().size() - 1);
        return rounds.stream()
                        .allMatch(round -> round instanceof ExchangeRead read
                                && step.getSizes().getSummary(read.stageId()).gathered())
                ? rounds
                : List.of();
    }

    private static PlanNode appendRounds(List<PlanNode> rounds, PlanNode... nodes) {
        List<PlanNode> inputs = new ArrayList<>(rounds);
        inputs.addAll(List.of(nodes));
        return inputs.size() == 1 ? inputs.getFirst() : new Union(inputs);
    }

    /** Omits splits from the scan that drives a pipeline, which is its leftmost leaf outside the empty branches of unions. */
    private PlanNode skipSplits(PlanNode node, MorselSource.Splits source, int splitCount) {
        if (node instanceof TableScan scan) {
            verify(
                    step.getSplits(scan).equals(source.splits()),
                    "The scan of %s does not drive the limit's pipeline",
                    scan.table());
            return step.skipSplits(scan, splitCount);
        }
        List<PlanNode> inputs = new ArrayList<>(node.getInputs());
        int index = node instanceof Union union
                ? Iterables.getOnlyElement(new ErrorBranches(distributor, step).listRemainingBranches(union))
                : 0;
        inputs.set(index, skipSplits(inputs.get(index), source, splitCount));
        return node.withInputs(inputs);
    }
}
