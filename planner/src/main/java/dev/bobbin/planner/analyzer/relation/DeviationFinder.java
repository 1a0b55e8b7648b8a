package dev.bobbin.planner.analyzer.relation;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.Call;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzer.expression.StoredValues;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.metadata.RuleSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds the deviations of {@link DefinitionInputs} that show only in the analyzed form of a rule, or of a view that hides rows. */
final class DeviationFinder {
    static final String NUMBER_TEXT_DEVIATION =
            "converts a value of type number to text or JSON, which is 1.2E+3 where an earlier release had 1200. Compare numbers, or cast the value to a decimal first";

    private final AnalysisContext context;
    private final DefinitionInputs inputs;
    private final SessionUseFinder sessionUses;

    /** The expressions that decide which rows and values are shown. Any other may format its value for the session. */
    private final List<Expression> conditions = new ArrayList<>();

    private DeviationFinder(DefinitionInputs inputs, AnalysisContext context) {
        this.context = context;
        this.inputs = inputs;
        sessionUses = new SessionUseFinder(context.getSubqueries());
    }

    /**
     * Adds the deviations of {@code rule} to {@code inputs}.
     *
     * @param source the restricted table, or the view whose query computes the columns that {@code rule} reads
     * @return whether the rule must be evaluated in the {@link RuleSession}, because it depends on a zone or a locale that the session does not have
     */
    static boolean checkRule(
            Expression rule, boolean isFilter, AnalyzedNode source, DefinitionInputs inputs, AnalysisContext context) {
        new RestrictedUseChecker(inputs, context.getSubqueries()).checkRule(rule, isFilter, source);
        DeviationFinder finder = new DeviationFinder(inputs, context);
        new ExpressionWalker(context.getSubqueries(), _ -> {}, finder.sessionUses::addDefinitions, _ -> {})
                .visitNode(source);
        finder.conditions.add(rule);
        return finder.findSessionDeviation(walker -> walker.visitExpression(rule))
                .isPresent();
    }

    /** Like {@link #checkRule}, for the conditions of a view. */
    static boolean checkView(AnalyzedNode view, DefinitionInputs inputs, AnalysisContext context) {
        new RestrictedUseChecker(inputs, context.getSubqueries()).checkView(view);
        Optional<String> deviation =
                new DeviationFinder(inputs, context).findSessionDeviation(walker -> walker.visitNode(view));
        // The stored rows would be recorded as those of the session's zone and locale.
        deviation.ifPresent(reason -> context.recordSource(_ -> inputs.addDeviation(reason)));
        return deviation.isPresent();
    }

    private Optional<String> findSessionDeviation(Consumer<ExpressionWalker> traversal) {
        traversal.accept(new ExpressionWalker(context.getSubqueries(), this::visitCall, this::visitNode, _ -> {}));
        sessionUses.visitExpressions(conditions);
        RuleSession ruleSession = context.getResolver().metadata().getRuleSession();
        return ruleSession
                .findTimeZoneDeviation(context.getSession())
                .filter(_ -> sessionUses.usesTimeZone())
                .or(() -> ruleSession.findLocaleDeviation(context.getSession()).filter(_ -> sessionUses.usesLocale()));
    }

    /** Release 0.5.0 read a PostgreSQL numeric as the database's text, so a stored definition may expect that form. */
    static boolean convertsNumberToText(Call call) {
        return call.arguments().stream().anyMatch(argument -> containsNumber(argument.type()))
                && !containsNumber(call.type())
                && StoredValues.containsType(call.type(), part -> Types.isText(part) || part == SimpleType.JSON);
    }

    private static boolean containsNumber(Type type) {
        return StoredValues.containsType(type, part -> part == SimpleType.NUMBER);
    }

    private void visitCall(Call call) {
        if (convertsNumberToText(call)) {
            inputs.addDeviation(NUMBER_TEXT_DEVIATION);
        }
        List<Expression> arguments = call.arguments();
        switch (call.name()) {
            case Operators.CASE -> {
                for (int index = 0; index + 1 < arguments.size(); index += 2) {
                    conditions.add(arguments.get(index));
                }
            }

            case Operators.EQUAL,
                    Operators.NOT_EQUAL,
                    Operators.NOT_DISTINCT,
                    Operators.LIKE,
                    Operators.LESS_THAN,
                    Operators.LESS_THAN_OR_EQUAL,
                    Operators.GREATER_THAN,
                    Operators.GREATER_THAN_OR_EQUAL -> {
                Expression operand = arguments.getFirst();
                if (operand.equals(arguments.get(1))
                        && inputs.getOuterNames().isReadBy(operand)
                        && CallProperties.isDeterministic(operand)) {
                    inputs.addDeviation(
                            "compares a column with itself, as after a column of a sub-query's table is renamed");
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

    private boolean hasCondition(Expression.Lambda lambda) {
        List<Call> calls = new ArrayList<>();
        new ExpressionWalker(context.getSubqueries(), calls::add).visitExpression(lambda.body());
        return calls.stream().anyMatch(call -> call.type() == SimpleType.BOOLEAN);
    }

    private void visitNode(AnalyzedNode node) {
        sessionUses.addDefinitions(node);
        switch (node) {
            case AnalyzedNode.Filter filter -> conditions.add(filter.predicate());
            case AnalyzedNode.Join join -> conditions.add(join.condition());

            case AnalyzedNode.Aggregate aggregate ->
                aggregate
                        .calls()
                        .forEach(call -> Optional.ofNullable(call.filter()).ifPresent(conditions::add));
            case AnalyzedNode.Sort sort
            when sort.limit() != null || sort.offset() > 0 -> sort.keys().forEach(key -> conditions.add(key.symbol()));
            case AnalyzedNode.SetOperation operation
            when operation.operator() != SetOperator.UNION -> conditions.addAll(operation.outputs());
            default -> {}
        }
    }
}
