package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.JoinType;
import dev.bobbin.plan.node.Materialize;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps the union branches that pair failing rows from costing more than the search for those rows. The failing rows are saved before
 * the rest of their branch runs, and normally there are none. See journal/deferred-errors.md.
 */
record ErrorBranches(Distributor distributor, StepBuilder step) {
    /** Returns the indexes of the branches that the pipeline of {@code union} runs. It omits the empty ones, unless all are empty. */
    List<Integer> listRemainingBranches(Union union) {
        List<Integer> all = IntStream.range(0, union.inputs().size()).boxed().toList();
        List<Integer> remaining = all.stream()
                .filter(index -> !isEmpty(union.inputs().get(index)))
                .toList();
        return remaining.isEmpty() ? all : remaining;
    }

    /** Returns whether {@code node} has no rows because a saved stage has none. */
    private boolean isEmpty(PlanNode node) {
        return node instanceof ExchangeRead read
                ? step.getSizes().getRowCount(read.stageId()) == 0
                : listRequiredInputs(node).stream().anyMatch(this::isEmpty);
    }

    /** Adds the stages for the failing rows of {@code branch}, if it requires any that are not saved. */
    Optional<Distribution> saveFailingRows(PlanNode branch) {
        // Each step must visit every Materialize.
        return PlanTrees.streamNodes(branch).anyMatch(Materialize.class::isInstance)
                ? Optional.empty()
                : replaceFailingRows(branch).map(Deferred::new);
    }

    private Optional<PlanNode> replaceFailingRows(PlanNode node) {
        if (node instanceof Filter filter && requiresError(filter.predicate())) {
            return Optional.of(
                    switch (distributor.distribute(node, List.of())) {
                        case Pipeline rows -> step.addStage(rows, new StageOutput.Single());
                        case Deferred deferred -> deferred.remainingNode();
                    });
        }
        List<PlanNode> inputs = new ArrayList<>(listRequiredInputs(node));
        for (int index = 0; index < inputs.size(); index++) {
            Optional<PlanNode> replaced = replaceFailingRows(inputs.get(index));
            if (replaced.isPresent()) {
                inputs.set(index, replaced.get());
                return Optional.of(node.withInputs(inputs));
            }
        }
        return Optional.empty();
    }

    private static boolean requiresError(Expression predicate) {
        return predicate instanceof Expression.Call call
                && switch (call.name()) {
                    case Operators.AND -> call.arguments().stream().anyMatch(ErrorBranches::requiresError);
                    case Operators.OR -> call.arguments().stream().allMatch(ErrorBranches::requiresError);
                    default -> call.name().equals(Operators.IS_ERROR);
                };
    }

    /** Returns all inputs if {@code node} is empty whenever one of them is, and otherwise none. */
    private static List<PlanNode> listRequiredInputs(PlanNode node) {
        boolean requiresInputs = switch (node) {
            case Filter _, Project _ -> true;
            case Aggregate aggregate -> !aggregate.keys().isEmpty();
            case Join join -> join.type() == JoinType.INNER;
            default -> false;
        };
        return requiresInputs ? node.getInputs() : List.of();
    }
}
