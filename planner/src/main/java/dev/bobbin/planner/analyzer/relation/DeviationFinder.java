package dev.bobbin.planner.analyzer.relation;

import com.google.common.collect.Sets;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.functions.expression.SessionDependence;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.metadata.RuleSession;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the deviations of {@link DefinitionInputs} that show only in the analyzed form of a rule, or of a view that hides rows. */
final class DeviationFinder {
    private static final Set<String> LOCAL_CLOCK_FUNCTIONS =
            Set.of("current_date", "$localtimestamp", "$current_time", "$localtime");

    /** Their results depend on the instant of a timestamp, and not on its zone. */
    private static final Set<String> INSTANT_FUNCTIONS = Set.of(
            Operators.EQUAL,
            Operators.NOT_EQUAL,
            Operators.LESS_THAN,
            Operators.LESS_THAN_OR_EQUAL,
            Operators.GREATER_THAN,
            Operators.GREATER_THAN_OR_EQUAL,
            Operators.AT_TIME_ZONE,
            "at_timezone",
            "to_unixtime");

    private final AnalysisContext context;
    private final DefinitionInputs inputs;
    private final RuleSession ruleSession;
    private final Set<Expression> startTimes = Sets.newIdentityHashSet();
    private final Set<Expression> instantArguments = Sets.newIdentityHashSet();

    private DeviationFinder(DefinitionInputs inputs, AnalysisContext context) {
        this.context = context;
        this.inputs = inputs;
        ruleSession = context.getResolver().metadata().getRuleSession();
    }

    static Optional<String> findInRule(Expression rule, DefinitionInputs inputs, AnalysisContext context) {
        return new DeviationFinder(inputs, context).findDeviation(walker -> walker.visitExpression(rule));
    }

    /** The outermost SELECT list selects no rows, so it may format values for the session. */
    static Optional<String> findInView(AnalyzedNode view, DefinitionInputs inputs, AnalysisContext context) {
        return view instanceof AnalyzedNode.Project project
                ? findInView(project.input(), inputs, context)
                : new DeviationFinder(inputs, context).findDeviation(walker -> walker.visitNode(view));
    }

    private Optional<String> findDeviation(Consumer<ExpressionWalker> traversal) {
        traversal.accept(new ExpressionWalker(context.getSubqueries(), this::checkCall, this::checkNode));
        if (!instantArguments.containsAll(startTimes)) {
            addTimeZoneUse();
        }
        return inputs.findDeviation();
    }

    private void checkCall(Call call) {
        if (SessionDependence.usesLocale(call)) {
            ruleSession.findLocaleDeviation(context.getSession()).ifPresent(inputs::addDeviation);
        }
        if (isStartTime(call)) {
            startTimes.add(call);
            instantArguments.addAll(call.arguments());
        } else if (INSTANT_FUNCTIONS.contains(call.name())
                || (call.name().equals(Operators.SUBTRACT) && call.type() == SimpleType.INTERVAL_DAY_TO_SECOND)) {
            instantArguments.addAll(call.arguments());
        } else if (SessionDependence.usesTimeZone(call)
                || LOCAL_CLOCK_FUNCTIONS.contains(call.name())
                || call.arguments().stream().anyMatch(DeviationFinder::isStartTime)) {
            addTimeZoneUse();
        }
        if (call.name().equals(Operators.NOT)) {
            checkExclusion(walker -> walker.visitExpression(call));
        }
        if (call.name().equals(Operators.EQUAL)
                && call.arguments().getFirst() instanceof ColumnReference column
                && column.equals(call.arguments().getLast())) {
            inputs.addDeviation("compares a column with itself, as after a column of a sub-query's table is renamed");
        }
    }

    private void checkNode(AnalyzedNode node) {
        if (node instanceof AnalyzedNode.SetOperation operation
                && operation.operator() == AnalyzedNode.SetOperator.EXCEPT) {
            checkExclusion(walker -> operation.inputs().stream().skip(1).forEach(walker::visitNode));
        }
    }

    /** Fewer rows in a list of exclusions give more rows in the result. */
    private void checkExclusion(Consumer<ExpressionWalker> traversal) {
        traversal.accept(new ExpressionWalker(context.getSubqueries(), _ -> {}, node -> {
            if (inputs.isRestrictedRelation(node)) {
                inputs.addDeviation("excludes rows by a table that has a row filter or a mask for the user");
            }
        }));
    }

    private void addTimeZoneUse() {
        ruleSession.findTimeZoneDeviation(context.getSession()).ifPresent(inputs::addDeviation);
    }

    /** Returns whether {@code expression} is an instant at a fixed distance from the query's start, in the session's zone. */
    private static boolean isStartTime(Expression expression) {
        return expression instanceof Call call
                && call.type() instanceof TimestampType type
                && type.withZone()
                && switch (call.name()) {
                    case "now", "$current_timestamp" -> true;
                    case Operators.CAST -> isStartTime(call.arguments().getFirst());
                    case Operators.ADD, Operators.SUBTRACT ->
                        call.arguments().getLast().type() == SimpleType.INTERVAL_DAY_TO_SECOND
                                && isStartTime(call.arguments().getFirst());
                    default -> false;
                };
    }
}
