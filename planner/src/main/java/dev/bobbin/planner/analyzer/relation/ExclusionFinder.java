package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.signature.FunctionKind;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.JoinKind;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.logical.Columns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the conditions of a rule or a view that can show more because another table is filtered or masked for the user, as when they read a
 * list of exclusions. It follows each value from such a table to the conditions, through any number of query levels.
 */
final class ExclusionFinder {
    private static final String DEVIATION = "excludes rows by a table that has a row filter or a mask for the user";
    private static final String MASK_DEVIATION =
            "computes its value with a table that has a row filter or a mask for the user. Give it a mask_environment";
    private static final Set<String> RANKING_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");
    private static final Set<String> PEER_FUNCTIONS = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
    private static final Set<String> ROUNDING_FUNCTIONS = Set.of("round", "floor", "ceil", "ceiling", "truncate");

    /** Their result stays the same or becomes null if an argument, or the result of their lambda, becomes null. */
    private static final Set<String> THREE_VALUED_OPERATORS =
            Set.of(Operators.AND, Operators.OR, Operators.IN, "any_match", "all_match", "none_match");

    /** How a value differs from the one that a user without rules gets. Each but the first can also become null. */
    private enum Effect {
        NONE,
        /** It is null, or the value of one of the rows that the user may read. */
        LOST,
        /** It is the result of a mask. */
        MASKED,
        /** It is a condition that can stop being true, but not become true. */
        NARROWED,
        /** It is the value of the first row in some order, which can be another one. */
        CHOSEN,
        /** It is a chosen value that is the first key of that order. */
        SORT_KEY,
        MAXIMUM,
        MINIMUM,
        /** It is a count or a sum, which is lower. */
        TOTAL,
        /** It is an array with fewer elements. */
        SUBSET,
        UNKNOWN;

        /** Returns whether the value is that of a row which the user may read, and no other row has decided that. */
        boolean isMember() {
            return this == NONE || this == LOST || this == MASKED;
        }

        boolean isChosen() {
            return this == CHOSEN || isExtreme();
        }

        boolean isExtreme() {
            return this == SORT_KEY || this == MAXIMUM || this == MINIMUM;
        }

        boolean isSafeCondition() {
            return this == NONE || this == LOST || this == NARROWED || this == MAXIMUM;
        }

        Effect combine(Effect other) {
            if ((this == CHOSEN && other == SORT_KEY) || (this == SORT_KEY && other == CHOSEN)) {
                return SORT_KEY;
            }
            return this == other || other == NONE
                    ? this
                    : this == NONE || this == LOST ? other : other == LOST ? this : UNKNOWN;
        }
    }

    private final DefinitionInputs inputs;
    private final Subqueries subqueries;
    private final ValueLineage lineage;
    private final RowUses rowUses;
    private final Map<Integer, Effect> effects = new HashMap<>();
    private final IdentityHashMap<Expression, Effect> effectsByCall = new IdentityHashMap<>();

    /** The pairs of values that a full join has equated, which {@code USING} merges by a COALESCE. */
    private final Set<Set<Expression>> fullJoinKeys = new HashSet<>();

    /** Has whether each visited node can lack rows. */
    private final IdentityHashMap<AnalyzedNode, Boolean> visitedNodes = new IdentityHashMap<>();

    private boolean hasExclusion;
    private boolean checksMask;

    /** @param rule is true for a view */
    private ExclusionFinder(AnalyzedNode rows, Expression rule, DefinitionInputs inputs, Subqueries subqueries) {
        this.inputs = inputs;
        this.subqueries = subqueries;
        lineage = new ValueLineage(
                walker -> {
                    walker.visitNode(rows);
                    walker.visitExpression(rule);
                },
                inputs,
                subqueries);
        rowUses = new RowUses(new AnalyzedNode.Filter(rows, rule), subqueries);
    }

    static void checkRule(
            Expression rule, boolean isFilter, AnalyzedNode source, DefinitionInputs inputs, Subqueries subqueries) {
        ExclusionFinder finder = new ExclusionFinder(source, rule, inputs, subqueries);
        finder.lineage.addHiddenColumns(source.outputs());
        finder.visitNode(source);
        // The user may read the source, whatever its own conditions are.
        finder.hasExclusion = false;
        if (isFilter) {
            finder.checkCondition(rule);
        } else {
            finder.checksMask = true;
            var _ = finder.findEffect(rule);
        }
        finder.reportExclusion();
    }

    static void checkView(AnalyzedNode view, DefinitionInputs inputs, Subqueries subqueries) {
        ExclusionFinder finder = new ExclusionFinder(view, Expression.TRUE, inputs, subqueries);
        finder.visitNode(view);
        finder.reportExclusion();
    }

    private void reportExclusion() {
        if (hasExclusion) {
            inputs.addDeviation(DEVIATION);
        }
    }

    /** Returns whether {@code node} can lack rows. */
    private boolean visitNode(AnalyzedNode node) {
        ThreadControl.yieldIfNeeded();
        Boolean lacksRows = visitedNodes.get(node);
        if (lacksRows == null) {
            lacksRows = defineOutputs(node) || inputs.isFilteredRelation(node);
            inputs.listMaskedColumns(node).forEach(column -> effects.put(column.index(), Effect.MASKED));
            if (checksMask && node.outputs().stream().anyMatch(this::choosesHiddenValue)) {
                inputs.addDeviation(MASK_DEVIATION);
            }
            visitedNodes.put(node, lacksRows);
        }
        return lacksRows;
    }

    private boolean defineOutputs(AnalyzedNode node) {
        return switch (node) {
            case AnalyzedNode.Scan _, AnalyzedNode.Values _ -> false;
            case AnalyzedNode.Project project ->
                defineSymbols(project.outputs(), project.input(), project.expressions());
            case AnalyzedNode.Reference reference ->
                defineSymbols(
                        reference.outputs(),
                        reference.target(),
                        reference.target().outputs());
            case AnalyzedNode.Filter filter -> {
                boolean lacksRows = visitNode(filter.input());
                yield checkCondition(filter.predicate()) || lacksRows;
            }
            case AnalyzedNode.Join join -> {
                boolean leftLacksRows = visitNode(join.left());
                boolean rightLacksRows = visitNode(join.right());
                boolean lacksPairs = checkCondition(join.condition());
                if ((join.kind() == JoinKind.LEFT || join.kind() == JoinKind.FULL) && (rightLacksRows || lacksPairs)) {
                    addPadding(join.right().outputs());
                }
                if ((join.kind() == JoinKind.RIGHT || join.kind() == JoinKind.FULL) && (leftLacksRows || lacksPairs)) {
                    addPadding(join.left().outputs());
                }
                if (join.kind() == JoinKind.FULL) {
                    addFullJoinKeys(join);
                }
                yield leftLacksRows || rightLacksRows || lacksPairs;
            }
            case AnalyzedNode.LateralJoin join -> {
                boolean leftLacksRows = visitNode(join.left());
                boolean rightLacksRows = visitNode(join.right());
                if (join.outer() && rightLacksRows) {
                    addPadding(join.right().outputs());
                }
                yield leftLacksRows || rightLacksRows;
            }
            case AnalyzedNode.Aggregate aggregate -> {
                boolean lacksRows = visitNode(aggregate.input());
                for (AnalyzedNode.AggregateCall call : aggregate.calls()) {
                    boolean isFiltered = call.filter() != null && checkCondition(call.filter());
                    if (isFiltered) {
                        lineage.addMatchIndicators(List.of(call.output()));
                    }
                    effects.put(
                            call.output().index(),
                            findAggregateEffect(call.name(), call.arguments(), lacksRows || isFiltered));
                }
                yield lacksRows && !aggregate.keys().isEmpty();
            }
            case AnalyzedNode.Window window -> {
                boolean lacksRows = visitNode(window.input());
                for (AnalyzedNode.WindowCall call : window.calls()) {
                    boolean isAggregate =
                            FunctionRegistry.getKind(call.name()).equals(Optional.of(FunctionKind.AGGREGATE));
                    effects.put(
                            call.output().index(),
                            isAggregate
                                    ? findAggregateEffect(call.name(), call.arguments(), lacksRows)
                                    : combineEffects(call.arguments())
                                            .combine(lacksRows ? Effect.CHOSEN : Effect.NONE));
                }
                // A key that changes for the user can make every row a tie.
                if (window.orderBy().stream()
                        .map(key -> findEffect(key.symbol()))
                        .anyMatch(effect -> lacksRows ? effect == Effect.MASKED : effect != Effect.NONE)) {
                    window.calls().stream()
                            .filter(call -> PEER_FUNCTIONS.contains(call.name()))
                            .forEach(call -> effects.put(call.output().index(), Effect.UNKNOWN));
                }
                if (lacksRows) {
                    acceptRankConditions(window);
                }
                yield lacksRows;
            }
            case AnalyzedNode.Unnest unnest -> {
                boolean lacksRows = visitNode(unnest.input());
                Effect effect = combineEffects(unnest.collections());
                addEffect(unnest.results(), effect == Effect.SUBSET ? Effect.LOST : effect);
                yield lacksRows || effect != Effect.NONE;
            }
            case AnalyzedNode.SetOperation operation -> {
                boolean lacksRows = false;
                for (int index = 0; index < operation.inputs().size(); index++) {
                    AnalyzedNode input = operation.inputs().get(index);
                    boolean differs = defineSymbols(operation.outputs(), input, input.outputs())
                            || (operation.operator() != SetOperator.UNION
                                    && combineEffects(input.outputs()) != Effect.NONE);
                    hasExclusion |= differs && index > 0 && operation.operator() == SetOperator.EXCEPT;
                    lacksRows |= differs;
                    if (differs) {
                        lineage.addMatchIndicators(operation.outputs());
                    }
                }
                yield lacksRows;
            }
            case AnalyzedNode.Sort sort -> {
                AnalyzedNode.Sort topN = convertTiesToLimit(sort);
                boolean lacksRows = visitNode(topN.input());
                if (lacksRows && choosesRowsForOthers(sort, topN.limit())) {
                    addEffect(sort.outputs(), Effect.CHOSEN);
                    addEffect(List.of(sort.keys().getFirst().symbol()), Effect.SORT_KEY);
                }
                yield lacksRows;
            }
            case AnalyzedNode.SecureView view -> visitNode(view.input());
            case AnalyzedNode.EvaluatedOnce once -> visitNode(once.input());
        };
    }

    /** A preserved row need not meet the condition, so a pair has a column of each input. */
    private void addFullJoinKeys(AnalyzedNode.Join join) {
        for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
            if (conjunct instanceof Call call
                    && call.name().equals(Operators.EQUAL)
                    && Stream.of(join.left(), join.right())
                            .allMatch(input -> call.arguments().stream()
                                    .anyMatch(key -> removeCasts(key) instanceof ColumnReference column
                                            && input.outputs().contains(column)))) {
                fullJoinKeys.add(Set.copyOf(call.arguments()));
            }
        }
    }

    /**
     * Returns the top-N that corresponds to a {@code FETCH FIRST ... WITH TIES}, which is a bound on a rank directly below {@code sort}, or else
     * {@code sort}. Keys that change for the user could make every row a tie.
     */
    private AnalyzedNode.Sort convertTiesToLimit(AnalyzedNode.Sort sort) {
        if (sort.limit() == null
                && sort.input() instanceof AnalyzedNode.Filter(AnalyzedNode.Window window, Call bound)
                && bound.arguments().getLast() instanceof Expression.Literal literal
                && literal.value() instanceof Value.LongValue(long count)) {
            visitNode(window.input());
            if (sort.keys().stream().allMatch(key -> findEffect(key.symbol()) == Effect.NONE)) {
                return new AnalyzedNode.Sort(window.input(), sort.keys(), sort.offset(), count - sort.offset());
            }
        }
        return sort;
    }

    /**
     * Returns whether {@code sort} is a top-N whose values can decide about other rows, as the latest status does. Otherwise a condition
     * above it tests each row's own values, which are the same for every user.
     */
    private boolean choosesRowsForOthers(AnalyzedNode.Sort sort, @Nullable Long limit) {
        return !sort.keys().isEmpty()
                && limit != null
                && (rowUses.isTest(sort)
                        || (limit == 1
                                && (rowUses.isJoined(sort) || !lineage.readsUnrestrictedColumn(sort.outputs()))));
    }

    /** A condition on a rank among the rows of filtered tables is a top-N of each partition, so it makes their values chosen ones. */
    private void acceptRankConditions(AnalyzedNode.Window window) {
        List<ColumnReference> testedRanks = window.calls().stream()
                .filter(call -> RANKING_FUNCTIONS.contains(call.name()) && lineage.isReadByCondition(call.output()))
                .map(AnalyzedNode.WindowCall::output)
                .toList();
        List<ColumnReference> columns = window.input().outputs();
        if (!testedRanks.isEmpty() && !rowUses.isTest(window) && !lineage.readsUnrestrictedColumn(columns)) {
            addEffect(
                    window.outputs().stream()
                            .filter(column -> !window.partitionKeys().contains(column))
                            .toList(),
                    Effect.CHOSEN);
            testedRanks.forEach(rank -> effects.put(rank.index(), Effect.LOST));
        }
    }

    private boolean defineSymbols(
            List<ColumnReference> symbols, AnalyzedNode input, List<? extends Expression> values) {
        boolean lacksRows = visitNode(input);
        for (int index = 0; index < symbols.size(); index++) {
            addEffect(List.of(symbols.get(index)), findEffect(values.get(index)));
        }
        return lacksRows;
    }

    private void addPadding(List<ColumnReference> symbols) {
        addEffect(symbols, Effect.LOST);
        lineage.addMatchIndicators(symbols);
    }

    private void addEffect(List<ColumnReference> symbols, Effect effect) {
        symbols.forEach(symbol -> effects.merge(symbol.index(), effect, Effect::combine));
    }

    /** Returns whether {@code condition} can drop more rows for the user. */
    private boolean checkCondition(Expression condition) {
        Effect effect = findEffect(condition);
        hasExclusion |= !effect.isSafeCondition() && effect != Effect.MASKED;
        return effect != Effect.NONE;
    }

    private Effect findAggregateEffect(String name, List<ColumnReference> arguments, boolean lacksRows) {
        Effect effect = combineEffects(arguments);
        if (effect == Effect.NONE && !lacksRows) {
            return effect;
        }
        Effect result = switch (name) {
            case "count", "count_if", "sum", "approx_distinct" -> Effect.TOTAL;
            case "max", "bool_or" -> Effect.MAXIMUM;
            case "min" -> Effect.MINIMUM;
            case "any_value", "arbitrary" -> Effect.LOST;
            case "max_by", "min_by" -> Effect.CHOSEN;
            case "array_agg" -> Effect.SUBSET;
            default -> Effect.UNKNOWN;
        };
        boolean keepsDirection = effect == Effect.MASKED
                || (effect == Effect.NARROWED && (result == Effect.TOTAL || result == Effect.MAXIMUM));
        return keepsDirection ? result : result.combine(effect);
    }

    private Effect combineEffects(List<? extends Expression> expressions) {
        return expressions.stream().map(this::findEffect).reduce(Effect.NONE, Effect::combine);
    }

    private Effect findEffect(Expression expression) {
        return switch (expression) {
            case ColumnReference symbol -> effects.getOrDefault(symbol.index(), Effect.NONE);
            case Expression.Lambda lambda -> findEffect(lambda.body());
            case Expression.Literal _, Expression.LambdaParameter _ -> Effect.NONE;
            case Call call -> {
                Effect effect = effectsByCall.get(call);
                if (effect == null) {
                    Subquery subquery = subqueries.find(call);
                    effect = subquery == null
                            ? findCallEffect(call)
                            : findSubqueryEffect(subquery, call.arguments().getLast());
                    effectsByCall.put(call, effect);
                }
                yield effect;
            }
        };
    }

    private Effect findSubqueryEffect(Subquery subquery, Expression compared) {
        Effect operand = findEffect(compared);
        boolean lacksRows = visitNode(subquery.root());
        Effect value = subquery.kind() == Subquery.Kind.EXISTS
                ? Effect.NONE
                : combineEffects(subquery.root().outputs());
        if (subquery.kind() == Subquery.Kind.SCALAR) {
            return value.combine(lacksRows ? Effect.LOST : Effect.NONE);
        }
        if (!operand.isMember()
                || !(value.isMember() || (subquery.kind() == Subquery.Kind.IN && isLookup(value, compared)))) {
            return Effect.UNKNOWN;
        }
        return lacksRows || operand != Effect.NONE || value != Effect.NONE ? Effect.NARROWED : Effect.NONE;
    }

    private Effect findCallEffect(Call call) {
        List<Expression> arguments = call.arguments();
        List<Effect> operands = arguments.stream().map(this::findEffect).toList();
        Effect combined = operands.stream().reduce(Effect.NONE, Effect::combine);
        if (combined == Effect.NONE || (combined == Effect.LOST && propagatesLoss(call))) {
            return combined;
        }
        if (comparesLostFields(call)) {
            return Effect.LOST;
        }
        if (isAssertion(call, Expression.FALSE)) {
            return Effect.NARROWED;
        }
        if (isAssertion(call, new Expression.Literal(call.type(), Value.NULL))) {
            return Effect.NONE;
        }
        if (call.name().equals(Operators.COALESCE)) {
            checkFallbacks(arguments.stream()
                    .dropWhile(argument -> findEffect(argument) == Effect.NONE)
                    .toList());
        }
        if (checksMask && altersHiddenValue(call)) {
            inputs.addDeviation(MASK_DEVIATION);
        }
        Effect first = operands.getFirst();
        Effect last = operands.getLast();
        boolean isNarrowed = switch (call.name()) {
            case Operators.AND, Operators.OR ->
                operands.stream().allMatch(operand -> operand.isSafeCondition() || operand == Effect.MASKED);
            case Operators.NOT ->
                arguments.getFirst() instanceof Call test
                        && test.name().equals(Operators.IS_NULL)
                        && (findEffect(test.arguments().getFirst()).isMember()
                                || findEffect(test.arguments().getFirst()).isChosen());
            case Operators.EQUAL ->
                (first.isMember()
                                && last.isMember()
                                && (arguments.getFirst().type() != SimpleType.BOOLEAN
                                        || arguments.contains(Expression.TRUE)))
                        || isLookup(first, arguments.getLast())
                        || isLookup(last, arguments.getFirst())
                        || (first.isSafeCondition() && arguments.getLast().equals(Expression.TRUE));
            case Operators.IN -> operands.stream().allMatch(Effect::isMember);
            case Operators.NOT_EQUAL -> first == Effect.TOTAL && isZero(arguments.getLast());
            case Operators.NOT_DISTINCT ->
                first.isSafeCondition() && arguments.getLast().equals(Expression.TRUE);
            case Operators.LESS_THAN, Operators.LESS_THAN_OR_EQUAL -> isNarrowedOrder(first, last);
            case Operators.GREATER_THAN, Operators.GREATER_THAN_OR_EQUAL -> isNarrowedOrder(last, first);
            case Operators.COALESCE ->
                arguments.size() == 2
                        && first.isSafeCondition()
                        && arguments.getLast().equals(Expression.FALSE);
            case Operators.CASE -> checkChoice(arguments, operands);
            case "contains", "arrays_overlap" ->
                operands.stream().allMatch(operand -> operand.isMember() || operand == Effect.SUBSET);
            default -> false;
        };
        if (isNarrowed) {
            return Effect.NARROWED;
        }
        if (call.name().equals("filter") && combined == Effect.LOST) {
            return Effect.SUBSET;
        }
        if (call.name().equals("cardinality") && combined == Effect.SUBSET) {
            return Effect.TOTAL;
        }
        if (call.name().equals(Operators.CAST)
                || (ROUNDING_FUNCTIONS.contains(call.name())
                        && combineEffects(arguments.subList(1, arguments.size())) == Effect.NONE)
                || (call.name().equals(Operators.COALESCE)
                        && combined == Effect.TOTAL
                        && isZero(arguments.getLast()))) {
            return combined;
        }
        boolean isNegation = call.name().equals(Operators.NOT)
                || call.name().equals(Operators.NOT_EQUAL)
                || (call.name().equals(Operators.EQUAL) && arguments.getFirst().type() == SimpleType.BOOLEAN);
        return combined == Effect.MASKED && !isNegation && !call.name().equals(Operators.IS_NULL)
                ? combined
                : Effect.UNKNOWN;
    }

    private boolean propagatesLoss(Call call) {
        if (call.arguments().stream()
                .anyMatch(argument -> argument instanceof Expression.Lambda && findEffect(argument) != Effect.NONE)) {
            return THREE_VALUED_OPERATORS.contains(call.name());
        }
        return FunctionRegistry.isNullPropagating(call.name())
                || THREE_VALUED_OPERATORS.contains(call.name())
                || (call.name().equals(Operators.COALESCE) && fullJoinKeys.contains(Set.copyOf(call.arguments())));
    }

    private boolean comparesLostFields(Call call) {
        return call.name().equals(Operators.EQUAL)
                && combineEffects(call.arguments().stream()
                                .flatMap(ExclusionFinder::streamFields)
                                .toList())
                        == Effect.LOST;
    }

    /** A cast of a row to another type, such as JSON, turns a null field into a value. */
    private static Stream<Expression> streamFields(Expression value) {
        if (value instanceof Call call && call.type() instanceof RowType) {
            if (call.name().equals(Operators.ROW)) {
                return call.arguments().stream();
            }
            if (call.name().equals(Operators.CAST)) {
                return streamFields(call.arguments().getFirst());
            }
        }
        return Stream.of(value);
    }

    /** Returns whether {@code call} either returns {@code result} or fails, as the check of a recursion's depth does. */
    private static boolean isAssertion(Call call, Expression result) {
        return call.name().equals(Operators.CASE)
                && call.arguments().size() == 3
                && call.arguments().get(1).equals(result)
                && call.arguments().getLast() instanceof Call failure
                && failure.name().equals(Operators.FAIL);
    }

    /**
     * A chosen value that is matched with a column selects rows by a value that the user may read. With a constant, it tests the other rows. An
     * extreme that is matched with a hidden column would show other rows, such as those of an earlier day.
     */
    private boolean isLookup(Effect effect, Expression other) {
        return effect.isChosen()
                && other.type() != SimpleType.BOOLEAN
                && findEffect(other).isMember()
                && lineage.readsTableColumn(other)
                && !(effect.isExtreme() && lineage.readsHiddenColumn(other))
                && !subqueries.getReferencedSymbols(other).isEmpty();
    }

    /** Returns whether a lookup that changes, instead of becoming null, decides how much of a hidden value {@code call} keeps, as a length or a factor does. */
    private boolean altersHiddenValue(Call call) {
        List<Expression> arguments = call.arguments();
        List<Expression> decidingArguments = switch (call.name()) {
            // These have their own check, or show no more of one argument if another one loses rows.
            case Operators.CASE, Operators.COALESCE, Operators.ROW, "concat", "concat_ws", "array_intersect" ->
                List.of();
            case "format" -> arguments.subList(0, 1);
            case "substr", "substring" ->
                (arguments.size() == 3 ? canOnlyDecrease(arguments.getLast()) : canOnlyAdvance(arguments.getLast()))
                        ? arguments.subList(0, arguments.size() - 1)
                        : arguments;
            default -> arguments;
        };
        return call.type() != SimpleType.BOOLEAN
                && decidingArguments.stream()
                        .anyMatch(argument -> findEffect(argument) != Effect.NONE
                                && findEffect(argument) != Effect.LOST
                                && !lineage.showsHiddenColumn(argument)
                                && arguments.stream()
                                        .anyMatch(
                                                other -> !other.equals(argument) && lineage.readsHiddenColumn(other)));
    }

    /** Returns whether {@code length} is null or no higher for the user, unless it is negative. */
    private boolean canOnlyDecrease(Expression length) {
        if (removeCasts(length) instanceof Call call
                && call.name().equals(Operators.COALESCE)
                && call.arguments().size() == 2
                && isZero(call.arguments().getLast())) {
            return canOnlyDecrease(call.arguments().getFirst());
        }
        return Set.of(Effect.LOST, Effect.MAXIMUM, Effect.TOTAL).contains(findEffect(length))
                || findBranchValues(length)
                        .filter(values -> Comparators.isInOrder(values, Comparator.reverseOrder()))
                        .isPresent();
    }

    /** Returns whether the position {@code start} is no earlier for the user. A negative one counts from the end. */
    private boolean canOnlyAdvance(Expression start) {
        return findBranchValues(start)
                .map(values -> values.stream().dropWhile(value -> value == 1).toList())
                .filter(values -> Comparators.isInOrder(values, Comparator.naturalOrder())
                        && (values.isEmpty() || values.getFirst() > 0 || values.getLast() < 0))
                .isPresent();
    }

    /** Returns the integer results among which a CASE can only take a later one, or null, for the user. */
    private Optional<List<Long>> findBranchValues(Expression expression) {
        if (!(removeCasts(expression) instanceof Call call && call.name().equals(Operators.CASE))) {
            return Optional.empty();
        }
        List<Expression> arguments = call.arguments();
        while (arguments.size() > 1
                && findEffect(arguments.getFirst()) == Effect.NONE
                && findEffect(arguments.get(1)) == Effect.NONE) {
            arguments = arguments.subList(2, arguments.size());
        }
        if (arguments.size() == 3 && isAbsenceTest(arguments.getFirst())) {
            arguments = List.of(Expression.TRUE, arguments.getLast(), arguments.get(1));
        }
        if (removeCasts(arguments.getLast()) instanceof Expression.Literal last && Value.isNull(last.value())) {
            arguments = arguments.subList(0, arguments.size() - 1);
        }
        List<Long> values = new ArrayList<>();
        for (List<Expression> branch : Lists.partition(arguments, 2)) {
            if (!(findEffect(branch.getFirst()).isSafeCondition()
                    && removeCasts(branch.getLast())
                            instanceof Expression.Literal(var _, Value.LongValue(long value)))) {
                return Optional.empty();
            }
            values.add(value);
        }
        return Optional.of(values);
    }

    /** Returns whether {@code symbol} is one of several forms of a hidden value, such as the shortest, which the user's rows choose. */
    private boolean choosesHiddenValue(ColumnReference symbol) {
        return findEffect(symbol).isChosen()
                && findEffect(symbol) != Effect.MAXIMUM
                && lineage.showsHiddenColumn(symbol)
                && !lineage.isCopyOfHiddenColumn(symbol);
    }

    private static boolean isNarrowedOrder(Effect lower, Effect upper) {
        return (lower.isMember() || lower == Effect.MINIMUM)
                && (upper.isMember() || upper == Effect.MAXIMUM || upper == Effect.TOTAL);
    }

    /** Once the first of these arguments of a COALESCE becomes null, the others may show only values of its own column. */
    private void checkFallbacks(List<Expression> arguments) {
        Expression first = arguments.getFirst();
        Predicate<Expression> showsSameColumn = fallback -> removeCasts(first) instanceof ColumnReference column
                && !Subqueries.containsSubquery(fallback)
                && subqueries.getReferencedSymbols(fallback).stream()
                        .allMatch(symbol -> lineage.haveSameOrigin(symbol, column.index()));
        hasExclusion |= arguments.stream()
                .skip(1)
                .anyMatch(fallback -> showsValue(fallback, first) && !showsSameColumn.test(fallback));
    }

    /**
     * Finds a CASE that can show more of an unrestricted value once its condition changes: a later branch may show only a function of
     * the column that the earlier one shows.
     *
     * @return whether it is a condition that can only stop being true
     */
    private boolean checkChoice(List<Expression> arguments, List<Effect> operands) {
        List<Expression> laterResults = new ArrayList<>(List.of(arguments.getLast()));
        boolean isNarrowed = arguments.getLast().type() == SimpleType.BOOLEAN
                && operands.stream().allMatch(Effect::isSafeCondition);
        for (int index = arguments.size() - 3; index >= 0; index -= 2) {
            Effect condition = operands.get(index);
            Expression test = arguments.get(index);
            Expression result = arguments.get(index + 1);
            if (!condition.isSafeCondition() && condition != Effect.MASKED) {
                hasExclusion |= showsValue(result, test)
                        || (!isAbsenceTest(test)
                                && laterResults.stream()
                                        .anyMatch(later -> isUpperBound(test)
                                                ? showsUnchangedValue(later)
                                                : showsValue(later, test)));
            } else if (condition != Effect.NONE && !result.equals(Expression.TRUE)) {
                BitSet shown = isColumn(result) ? subqueries.getReferencedSymbols(result) : new BitSet();
                hasExclusion |= laterResults.stream()
                        .anyMatch(later -> showsValue(later, test)
                                && (shown.isEmpty()
                                        || !subqueries
                                                .getReferencedSymbols(later)
                                                .equals(shown)));
                isNarrowed &= laterResults.stream()
                        .allMatch(later ->
                                removeCasts(later) instanceof Expression.Literal && !later.equals(Expression.TRUE));
            }
            laterResults.add(result);
        }
        return isNarrowed;
    }

    /** Returns whether {@code condition} holds for the user whenever it does for a user without rules. */
    private boolean isAbsenceTest(Expression condition) {
        if (!(condition instanceof Call call) || call.arguments().size() != 1) {
            return false;
        }
        Expression operand = call.arguments().getFirst();
        Subquery subquery = subqueries.find(operand);
        return call.name().equals(Operators.IS_NULL)
                ? findEffect(operand) == Effect.LOST
                : call.name().equals(Operators.NOT) && subquery != null && subquery.kind() == Subquery.Kind.EXISTS;
    }

    /** Returns whether {@code condition} selects the small groups, which have no more rows for the user. */
    private boolean isUpperBound(Expression condition) {
        if (!(condition instanceof Call call)
                || call.arguments().size() != 2
                || findEffect(call.arguments().getFirst()) != Effect.TOTAL) {
            return false;
        }
        Expression bound = call.arguments().getLast();
        return switch (call.name()) {
            case Operators.LESS_THAN, Operators.LESS_THAN_OR_EQUAL -> findEffect(bound) == Effect.NONE;
            case Operators.EQUAL -> isZero(bound);
            default -> false;
        };
    }

    /**
     * Returns whether {@code result} shows a value that {@code test} may be meant to hide. That includes an aggregate of an unrestricted
     * column if {@code test} may look for a match in a restricted table, unless it only guards a divisor or compares the operands of {@code result}.
     */
    private boolean showsValue(Expression result, Expression test) {
        if (showsUnchangedValue(result)) {
            return true;
        }
        return lineage.readsUnrestrictedColumn(List.of(result))
                && lineage.mayTestForMatch(test)
                && !guardsDivisor(test, result)
                && !comparesOwnOperands(test, result);
    }

    /** Returns whether {@code test} compares an unrestricted value, and {@code result} is computed from all that it compares. */
    private boolean comparesOwnOperands(Expression test, Expression result) {
        return !Subqueries.containsSubquery(test)
                && lineage.readsUnrestrictedColumn(List.of(test))
                && Columns.containsAll(subqueries.getReferencedSymbols(result), subqueries.getReferencedSymbols(test));
    }

    private static boolean guardsDivisor(Expression test, Expression result) {
        return test instanceof Call comparison
                && comparison.arguments().size() == 2
                && isZero(comparison.arguments().getLast())
                && CallProperties.containsCall(
                        result,
                        call -> call.name().equals(Operators.DIVIDE)
                                && removeCasts(call.arguments().getLast())
                                        .equals(removeCasts(
                                                comparison.arguments().getFirst())));
    }

    private boolean showsUnchangedValue(Expression result) {
        return subqueries.getReferencedSymbols(result).stream()
                .anyMatch(index -> effects.getOrDefault(index, Effect.NONE) == Effect.NONE);
    }

    private static boolean isColumn(Expression expression) {
        return removeCasts(expression) instanceof ColumnReference;
    }

    private static boolean isZero(Expression expression) {
        return removeCasts(expression) instanceof Expression.Literal literal
                && literal.value().equals(Value.of(0));
    }

    private static Expression removeCasts(Expression expression) {
        return expression instanceof Call call && call.name().equals(Operators.CAST)
                ? removeCasts(call.arguments().getFirst())
                : expression;
    }
}
