package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.coerce;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createCall;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createFieldAccess;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createIf;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createNull;
import static dev.bobbin.planner.analyzer.expression.ExpressionFactory.createRow;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import com.google.common.collect.ImmutableList;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.syntax.SyntaxTrees;
import io.trino.sql.tree.AssignmentStatement;
import io.trino.sql.tree.CaseStatement;
import io.trino.sql.tree.CompoundStatement;
import io.trino.sql.tree.ControlStatement;
import io.trino.sql.tree.ElseClause;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.IfStatement;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.ReturnStatement;
import io.trino.sql.tree.VariableDeclaration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates the statements of an inline function to one expression.
 *
 * @param onReturn gives the expression for the value of a RETURN statement
 */
record FunctionBody(Type returnType, UnaryOperator<Expression> onReturn) {
    private static final int HAS_RETURNED_FIELD = 0;
    private static final int RESULT_FIELD = 1;
    private static final int FIRST_VARIABLE_FIELD = 2;

    /** One branch of IF or CASE. {@code test} is a condition, or a value that CASE compares with its operand. */
    private record Branch(Node test, List<ControlStatement> statements) {}

    private record Choice(
            Node node, Optional<? extends Node> operand, List<Branch> branches, List<ControlStatement> otherwise) {
        static @Nullable Choice find(ControlStatement statement) {
            return switch (statement) {
                case IfStatement choice ->
                    new Choice(
                            choice,
                            Optional.empty(),
                            Stream.concat(
                                            Stream.of(new Branch(choice.getExpression(), choice.getStatements())),
                                            choice.getElseIfClauses().stream()
                                                    .map(clause ->
                                                            new Branch(clause.getExpression(), clause.getStatements())))
                                    .toList(),
                            choice.getElseClause()
                                    .map(ElseClause::getStatements)
                                    .orElse(List.of()));
                case CaseStatement choice ->
                    new Choice(
                            choice,
                            choice.getExpression(),
                            choice.getWhenClauses().stream()
                                    .map(clause -> new Branch(clause.getExpression(), clause.getStatements()))
                                    .toList(),
                            choice.getElseClause()
                                    .map(ElseClause::getStatements)
                                    .orElse(List.of()));
                default -> null;
            };
        }

        /** Returns the number of branches that can end without RETURN. */
        long countOpenBranches() {
            return Stream.concat(branches.stream().map(Branch::statements), Stream.of(otherwise))
                    .filter(FunctionBody::canEndWithoutReturn)
                    .count();
        }
    }

    /** Returns the function's result. {@code continuation} gives it if the statements end without RETURN. */
    Expression translateStatements(
            List<? extends ControlStatement> statements,
            FunctionVariables variables,
            Function<FunctionVariables, Expression> continuation) {
        if (statements.isEmpty()) {
            return continuation.apply(variables);
        }
        Function<FunctionVariables, Expression> rest =
                next -> translateStatements(statements.subList(1, statements.size()), next, continuation);
        Choice choice = Choice.find(statements.getFirst());
        if (choice != null) {
            return choice.countOpenBranches() > 1
                    ? mergeBranches(choice, variables, rest)
                    : translateChoice(choice, variables, rest);
        }
        return switch (statements.getFirst()) {
            case ReturnStatement result ->
                onReturn.apply(
                        coerce(variables.analyze(result.getValue()), returnType, result, "The result of the function"));
            case CompoundStatement block -> executeBlock(block, variables, rest);
            case AssignmentStatement assignment -> {
                Type type = variables.analyze(assignment.getTarget()).type();
                yield assignVariable(
                        assignment.getTarget(), type, variables.analyze(assignment.getValue()), variables, rest);
            }
            case VariableDeclaration declaration -> declareVariables(declaration, 0, variables, rest);
            case ControlStatement other -> throw createNotSupportedError(other, "A loop in a function");
        };
    }

    private static boolean canEndWithoutReturn(List<ControlStatement> statements) {
        return statements.stream().allMatch(statement -> {
            Choice choice = Choice.find(statement);
            if (choice != null) {
                return choice.countOpenBranches() > 0;
            }
            return statement instanceof CompoundStatement block
                    ? canEndWithoutReturn(block.getStatements())
                    : !(statement instanceof ReturnStatement);
        });
    }

    private Expression translateChoice(
            Choice choice, FunctionVariables outer, Function<FunctionVariables, Expression> continuation) {
        Expression operand = choice.operand().map(outer::analyze).orElse(Expression.TRUE);
        return outer.bindValue(operand, choice.node(), (value, variables) -> {
            Expression result = translateStatements(choice.otherwise(), variables, continuation);
            for (Branch branch : choice.branches().reversed()) {
                Expression test = variables.analyze(branch.test());
                Expression condition = choice.operand().isPresent()
                        ? createCall(branch.test(), Operators.EQUAL, value, test)
                        : coerce(test, SimpleType.BOOLEAN, branch.test(), "A condition");
                result = createIf(condition, translateStatements(branch.statements(), variables, continuation), result);
                SharedOperand.checkSize(result, branch.test());
            }
            return result;
        });
    }

    /**
     * Translates {@code continuation} once for all branches. Each gives a row: whether it has returned, the returned value, and
     * the variables that any branch assigns.
     */
    private Expression mergeBranches(
            Choice choice, FunctionVariables variables, Function<FunctionVariables, Expression> continuation) {
        List<String> names = SyntaxTrees.streamNodes(choice.node())
                .filter(AssignmentStatement.class::isInstance)
                .map(assignment -> NameAnalyzer.getLowerCaseName(((AssignmentStatement) assignment).getTarget()))
                .filter(variables.values()::containsKey)
                .distinct()
                .toList();
        List<Expression> nulls = names.stream()
                .map(variables.values()::get)
                .<Expression>map(value -> createNull(value.type()))
                .toList();
        Expression outcome = new FunctionBody(returnType, result -> createOutcome(Expression.TRUE, result, nulls))
                .translateChoice(
                        choice,
                        variables,
                        last -> createOutcome(
                                Expression.FALSE,
                                createNull(returnType),
                                names.stream().map(last.values()::get).toList()));
        boolean canReturn = SyntaxTrees.streamNodes(choice.node()).anyMatch(ReturnStatement.class::isInstance);
        return variables.bindValue(outcome, choice.node(), (row, inner) -> {
            FunctionVariables merged = inner;
            for (int index = 0; index < names.size(); index++) {
                merged = merged.with(names.get(index), createFieldAccess(row, FIRST_VARIABLE_FIELD + index));
            }
            Expression rest = continuation.apply(merged);
            return canReturn
                    ? createIf(
                            createFieldAccess(row, HAS_RETURNED_FIELD),
                            onReturn.apply(createFieldAccess(row, RESULT_FIELD)),
                            rest)
                    : rest;
        });
    }

    private static Expression createOutcome(Expression hasReturned, Expression result, List<Expression> variables) {
        return createRow(Stream.concat(Stream.of(hasReturned, result), variables.stream())
                .toList());
    }

    private Expression executeBlock(
            CompoundStatement block, FunctionVariables outer, Function<FunctionVariables, Expression> continuation) {
        List<ControlStatement> statements = ImmutableList.<ControlStatement>builder()
                .addAll(block.getVariableDeclarations())
                .addAll(block.getStatements())
                .build();
        return translateStatements(statements, outer, inner -> {
            Map<String, Expression> values = new HashMap<>(inner.values());
            block.getVariableDeclarations().stream()
                    .flatMap(declaration -> declaration.getNames().stream())
                    .map(NameAnalyzer::getLowerCaseName)
                    .forEach(name ->
                            values.compute(name, (_, _) -> outer.values().get(name)));
            return continuation.apply(new FunctionVariables(values, inner.scope()));
        });
    }

    private static Expression declareVariables(
            VariableDeclaration declaration,
            int nameIndex,
            FunctionVariables variables,
            Function<FunctionVariables, Expression> continuation) {
        if (nameIndex == declaration.getNames().size()) {
            return continuation.apply(variables);
        }
        Type type = TypeAnalyzer.analyzeType(declaration.getType());
        Expression value = declaration.getDefaultValue().map(variables::analyze).orElse(createNull(type));
        return assignVariable(
                declaration.getNames().get(nameIndex),
                type,
                value,
                variables,
                next -> declareVariables(declaration, nameIndex + 1, next, continuation));
    }

    private static Expression assignVariable(
            Identifier name,
            Type type,
            Expression value,
            FunctionVariables variables,
            Function<FunctionVariables, Expression> continuation) {

        return variables.assignValue(name, coerce(value, type, name, "The value of " + name), continuation);
    }
}
