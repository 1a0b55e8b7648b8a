package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.Sets;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.JoinKind;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.metadata.RuleSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the deviations of {@link DefinitionInputs} that show only in the analyzed form of a rule, or of a view that hides rows. */
final class DeviationFinder {
    private static final String EXCLUSION_DEVIATION =
            "excludes rows by a table that has a row filter or a mask for the user";

    private final AnalysisContext context;
    private final DefinitionInputs inputs;
    private final SessionUseFinder sessionUses;

    /** The expressions that decide which rows and values are shown. Any other may format its value for the session. */
    private final List<Expression> conditions = new ArrayList<>();

    private final Set<Call> nullTests = Sets.newIdentityHashSet();
    private final Set<Expression> negatedExpressions = Sets.newIdentityHashSet();
    private final List<AnalyzedNode.Join> outerJoins = new ArrayList<>();

    private DeviationFinder(DefinitionInputs inputs, AnalysisContext context) {
        this.context = context;
        this.inputs = inputs;
        sessionUses = new SessionUseFinder(context.getSubqueries());
    }

    /** @param source the restricted table, or the view whose query computes the columns that {@code rule} reads */
    static Optional<String> findInRule(
            Expression rule, AnalyzedNode source, DefinitionInputs inputs, AnalysisContext context) {
        DeviationFinder finder = new DeviationFinder(inputs, context);
        new ExpressionWalker(context.getSubqueries(), _ -> {}, finder.sessionUses::addDefinitions, _ -> {})
                .visitNode(source);
        finder.conditions.add(rule);
        return finder.findDeviation(walker -> walker.visitExpression(rule));
    }

    static Optional<String> findInView(AnalyzedNode view, DefinitionInputs inputs, AnalysisContext context) {
        return new DeviationFinder(inputs, context).findDeviation(walker -> walker.visitNode(view));
    }

    /** Adds the deviations of a constant that selects rows, but is evaluated during the analysis, to the enclosing text. */
    static void addConstantCondition(Expression constant, AnalysisContext context) {
        var _ = findInRule(constant, AnalyzedNode.SINGLE_ROW, context.getNames().inputs(), context);
    }

    private Optional<String> findDeviation(Consumer<ExpressionWalker> traversal) {
        traversal.accept(new ExpressionWalker(context.getSubqueries(), this::visitCall, this::visitNode, _ -> {}));
        checkOuterJoins();
        sessionUses.visitExpressions(conditions);
        RuleSession ruleSession = context.getResolver().metadata().getRuleSession();
        if (sessionUses.usesTimeZone()) {
            ruleSession.findTimeZoneDeviation(context.getSession()).ifPresent(inputs::addDeviation);
        }
        if (sessionUses.usesLocale()) {
            ruleSession.findLocaleDeviation(context.getSession()).ifPresent(inputs::addDeviation);
        }
        return inputs.findDeviation();
    }

    private void visitCall(Call call) {
        List<Expression> arguments = call.arguments();
        switch (call.name()) {
            case Operators.CASE -> addCaseConditions(arguments);
            case Operators.IS_NULL -> nullTests.add(call);
            case Operators.NOT -> {
                negatedExpressions.add(arguments.getFirst());
                checkExclusion(walker -> walker.visitExpression(call));
            }
            case Operators.EQUAL, Operators.NOT_EQUAL, Operators.NOT_DISTINCT -> {
                if (arguments.getFirst() instanceof ColumnReference column && column.equals(arguments.getLast())) {
                    inputs.addDeviation(
                            "compares a column with itself, as after a column of a sub-query's table is renamed");
                }
                if (arguments.getFirst().type() == SimpleType.BOOLEAN) {
                    checkExclusion(walker -> walker.visitExpression(call));
                }
            }
            default -> {}
        }
        // The parameters of a lambda are not followed to their arguments.
        if (arguments.stream()
                .anyMatch(argument -> argument instanceof Expression.Lambda lambda && hasCondition(lambda))) {
            conditions.add(call);
        }
    }

    /** A choice among constants is a label, which hides nothing. */
    private void addCaseConditions(List<Expression> arguments) {
        List<ColumnReference> resultSymbols = new ArrayList<>();
        ExpressionWalker results = new ExpressionWalker(context.getSubqueries(), _ -> {}, _ -> {}, resultSymbols::add);
        List<Expression> caseConditions = new ArrayList<>();
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            caseConditions.add(arguments.get(index));
            results.visitExpression(arguments.get(index + 1));
        }
        results.visitExpression(arguments.getLast());
        if (!resultSymbols.isEmpty()) {
            conditions.addAll(caseConditions);
        }
    }

    private boolean hasCondition(Expression.Lambda lambda) {
        List<Call> calls = new ArrayList<>();
        new ExpressionWalker(context.getSubqueries(), calls::add).visitExpression(lambda.body());
        return calls.stream().anyMatch(call -> call.type() == SimpleType.BOOLEAN);
    }

    private void visitNode(AnalyzedNode node) {
        sessionUses.addDefinitions(node);
        switch (node) {
            case AnalyzedNode.Filter filter -> conditions.add(filter.predicate());
            case AnalyzedNode.Join join -> {
                conditions.add(join.condition());
                if (join.kind() != JoinKind.INNER) {
                    outerJoins.add(join);
                }
            }
            case AnalyzedNode.Aggregate aggregate ->
                aggregate
                        .calls()
                        .forEach(call -> Optional.ofNullable(call.filter()).ifPresent(conditions::add));
            case AnalyzedNode.Sort sort
            when sort.limit() != null || sort.offset() > 0 -> sort.keys().forEach(key -> conditions.add(key.symbol()));
            case AnalyzedNode.SetOperation operation
            when operation.operator() != SetOperator.UNION -> {
                conditions.addAll(operation.outputs());
                if (operation.operator() == SetOperator.EXCEPT) {
                    operation.inputs().stream()
                            .skip(1)
                            .forEach(input -> checkExclusion(walker -> {
                                walker.visitNode(input);
                                input.outputs().forEach(walker::visitExpression);
                            }));
                }
            }
            default -> {}
        }
    }

    /** A test for the nulls that an outer join adds is an exclusion too. */
    private void checkOuterJoins() {
        Set<Expression> testedValues = new HashSet<>();
        Sets.difference(nullTests, negatedExpressions).forEach(test -> testedValues.addAll(test.arguments()));
        for (AnalyzedNode.Join join : outerJoins) {
            List<AnalyzedNode> nullableSides = join.kind() == JoinKind.FULL
                    ? List.of(join.left(), join.right())
                    : List.of(join.kind() == JoinKind.LEFT ? join.right() : join.left());
            for (AnalyzedNode side : nullableSides) {
                if (side.outputs().stream().anyMatch(testedValues::contains)) {
                    checkExclusion(walker -> {
                        walker.visitNode(side);
                        walker.visitExpression(join.condition());
                    });
                }
            }
        }
    }

    /** Fewer or masked rows in a list of exclusions give more rows in the result. */
    private void checkExclusion(Consumer<ExpressionWalker> traversal) {
        Set<ColumnReference> maskedColumns = new HashSet<>();
        Set<ColumnReference> readSymbols = new HashSet<>();
        Consumer<AnalyzedNode> nodeConsumer = node -> {
            if (inputs.isFilteredRelation(node)) {
                inputs.addDeviation(EXCLUSION_DEVIATION);
            }
            maskedColumns.addAll(inputs.listMaskedColumns(node));
            if (node instanceof AnalyzedNode.Reference reference) {
                readSymbols.addAll(reference.target().outputs());
            }
        };
        traversal.accept(new ExpressionWalker(context.getSubqueries(), _ -> {}, nodeConsumer, readSymbols::add));
        if (!Sets.intersection(maskedColumns, readSymbols).isEmpty()) {
            inputs.addDeviation(EXCLUSION_DEVIATION);
        }
    }
}
