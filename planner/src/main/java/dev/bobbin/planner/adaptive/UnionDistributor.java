package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Values;
import dev.bobbin.plan.stage.StageOutput;
import dev.bobbin.planner.logical.Columns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Distributes a union as one pipeline, each of whose morsels reads for one branch. */
record UnionDistributor(Distributor distributor, StepBuilder step, Union union) {
    Distribution distribute(List<PushedFilter> filters) {
        // Only some branches might apply a filter, so an operator that needs whole keys would see a part of a key's
        // rows.
        List<PushedFilter> optionalFilters =
                filters.stream().filter(PushedFilter::optional).toList();
        ErrorBranches errorBranches = new ErrorBranches(distributor, step);
        List<PlanNode> remaining = Columns.selectByIndex(union.inputs(), errorBranches.listRemainingBranches(union));
        if (remaining.size() < union.inputs().size()) {
            return distributor.distribute(
                    remaining.size() == 1 ? remaining.getFirst() : new Union(remaining), optionalFilters);
        }
        List<Distribution> inputs = union.inputs().stream()
                .map(input -> errorBranches
                        .saveFailingRows(input)
                        .orElseGet(() -> distributor.distribute(input, optionalFilters)))
                .toList();
        if (inputs.stream().anyMatch(Deferred.class::isInstance)) {
            // A branch that will have to be saved is saved now, so that it needs no step of its own.
            boolean needsManyMorsels = !step.getCosts().fitsOneMorsel(new SubtreeEstimator(step).estimateRows(union));
            return saveBranches(inputs, branch -> needsManyMorsels && mayReturnRowsWithoutInput(branch));
        }
        List<Pipeline> branches = inputs.stream().map(Pipeline.class::cast).toList();
        Estimate estimate = branches.stream()
                .map(Pipeline::estimate)
                .reduce(Estimate::concatenate)
                .orElseThrow();
        Pipeline pipeline = new Pipeline(
                new Union(branches.stream().map(Pipeline::root).toList()),
                new MorselSource.Branches(branches),
                readsDisjointPartitions(branches) ? branches.getFirst().partitioning() : Partitioning.NONE,
                estimate);
        boolean fitsMemory = step.getCosts().fitsSharedMemory(estimate.sharedBytes());
        if (fitsMemory && branches.stream().noneMatch(UnionDistributor::mayReturnRowsWithoutInput)) {
            return pipeline;
        }
        if (fitsMemory
                && (branches.stream().allMatch(Pipeline::isSingleMorsel)
                        || step.getCosts().fitsOneMorsel(estimate))) {
            return step.toSingleMorsel(pipeline);
        }
        return saveBranches(
                inputs,
                branch -> mayReturnRowsWithoutInput(branch)
                        || (!fitsMemory && branch.estimate().sharedBytes() > 0));
    }

    private Deferred saveBranches(List<Distribution> inputs, Predicate<Pipeline> mustSave) {
        List<PlanNode> remaining = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            remaining.add(
                    inputs.get(index) instanceof Pipeline branch && mustSave.test(branch)
                            ? step.addStage(branch, new StageOutput.Single())
                            : Deferred.getRemainingNode(union.inputs().get(index), inputs.get(index)));
        }
        return new Deferred(new Union(remaining));
    }

    /** Returns whether the branches only read ascending ranges of the partitions of one stage. */
    private static boolean readsDisjointPartitions(List<Pipeline> branches) {
        MorselSource.SomePartitions previous = null;
        for (Pipeline branch : branches) {
            if (!(branch.root() instanceof ExchangeRead
                            && branch.source() instanceof MorselSource.SomePartitions source)
                    || (previous != null
                            && (previous.stageId() != source.stageId()
                                    || previous.range().end() > source.range().start()))) {
                return false;
            }
            previous = source;
        }
        return previous != null;
    }

    /** Every morsel of a union runs every branch, so such a branch would repeat its rows in the other branches' morsels. */
    private static boolean mayReturnRowsWithoutInput(Pipeline branch) {
        return PlanTrees.streamNodes(branch.root())
                .anyMatch(
                        node -> (node instanceof Values values && !values.rows().isEmpty())
                                || (node instanceof Aggregate aggregate
                                        && aggregate.keys().isEmpty())
                                || (node instanceof Join join
                                        && join.right() instanceof SharedRead
                                        && !join.type().canReplicateRight()));
    }
}
