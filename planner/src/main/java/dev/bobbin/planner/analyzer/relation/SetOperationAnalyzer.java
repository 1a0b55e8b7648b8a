package dev.bobbin.planner.analyzer.relation;

import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrorCode.AMBIGUOUS_NAME;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISMATCHED_COLUMN_ALIASES;
import static dev.bobbin.planner.syntax.SemanticErrorCode.MISSING_COLUMN_NAME;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.TypeCoercion;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.AnalyzedNode.SetOperator;
import dev.bobbin.planner.analyzer.expression.ExpressionFactory;
import dev.bobbin.planner.analyzer.expression.NameAnalyzer;
import dev.bobbin.planner.analyzer.expression.PlanBuilder;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.analyzer.scope.Relation;
import dev.bobbin.planner.analyzer.scope.Scope;
import io.trino.sql.tree.Corresponding;
import io.trino.sql.tree.Intersect;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.Union;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Analyzes UNION, INTERSECT and EXCEPT. */
final class SetOperationAnalyzer {
    private SetOperationAnalyzer() {}

    static Relation analyzeSetOperation(SetOperation node, Scope scope, AnalysisContext context) {
        SetOperator operator = switch (node) {
            case Union _ -> SetOperator.UNION;
            case Intersect _ -> SetOperator.INTERSECT;
            default -> SetOperator.EXCEPT;
        };
        List<Relation> inputs = new ArrayList<>();
        for (Node input : node.getRelations()) {
            inputs.add(RelationAnalyzer.analyzeQueryBody(input, scope, context));
        }
        if (node.getCorresponding().isPresent()) {
            inputs = selectCorrespondingColumns(inputs, node.getCorresponding().get());
        }
        List<Type> types = getCommonTypes(inputs, operator, node);
        if (node.isDistinct() || operator != SetOperator.UNION) {
            types.forEach(type -> ExpressionFactory.checkComparable(type, node, operator.name()));
        }

        List<AnalyzedNode> nodes = new ArrayList<>();
        for (Relation input : inputs) {
            AnalyzedNode coerced =
                    PlanBuilder.project(input.node(), ExpressionFactory.castAll(input.getSymbols(), types), context);
            // A long chain of unions becomes one node, so that no later pass recurses over it.
            if (operator == SetOperator.UNION
                    && coerced instanceof AnalyzedNode.SetOperation nested
                    && nested.operator() == operator
                    && (node.isDistinct() || !nested.distinct())) {
                nodes.addAll(nested.inputs());
            } else {
                nodes.add(coerced);
            }
        }
        List<ColumnReference> symbols = context.createSymbols(types);
        List<Field> fields = new ArrayList<>();
        for (Field field : inputs.getFirst().fields()) {
            fields.add(Field.of(field.name(), symbols.get(fields.size())));
        }
        return new Relation(new AnalyzedNode.SetOperation(operator, node.isDistinct(), nodes, symbols), fields);
    }

    private static List<Type> getCommonTypes(List<Relation> inputs, SetOperator operator, Node node) {
        List<Type> types = new ArrayList<>(inputs.getFirst().getTypes());
        for (Relation input : inputs) {
            List<Type> inputTypes = input.getTypes();
            if (inputTypes.size() != types.size()) {
                throw createError(
                        TYPE_MISMATCH,
                        node,
                        "%s query has different number of fields: %s, %s",
                        operator,
                        types.size(),
                        inputTypes.size());
            }
            for (int i = 0; i < types.size(); i++) {
                Type type = TypeCoercion.getCommonSuperType(types.get(i), inputTypes.get(i))
                        .orElse(null);
                if (type == null) {
                    throw createError(
                            TYPE_MISMATCH,
                            node,
                            "column %s in %s query has incompatible types: %s, %s",
                            i + 1,
                            operator,
                            types.get(i),
                            inputTypes.get(i));
                }
                types.set(i, type);
            }
        }
        return types;
    }

    /** Keeps the listed columns, or else those that all inputs have, in the order of the first input. */
    private static List<Relation> selectCorrespondingColumns(List<Relation> inputs, Corresponding node) {
        List<Map<String, Field>> fieldsByName =
                inputs.stream().map(input -> indexFields(input, node)).toList();
        List<String> commonNames = new ArrayList<>(fieldsByName.getFirst().keySet());
        fieldsByName.forEach(fields -> commonNames.retainAll(fields.keySet()));
        List<String> names = node.getColumns().isEmpty()
                ? commonNames
                : node.getColumns().stream().map(NameAnalyzer::getLowerCaseName).toList();
        if (names.isEmpty() || !commonNames.containsAll(names)) {
            throw createError(
                    MISMATCHED_COLUMN_ALIASES,
                    node,
                    "CORRESPONDING needs columns that all inputs have: %s",
                    commonNames);
        }
        List<Relation> results = new ArrayList<>();
        for (int i = 0; i < inputs.size(); i++) {
            results.add(new Relation(
                    inputs.get(i).node(),
                    names.stream().map(fieldsByName.get(i)::get).toList()));
        }
        return results;
    }

    private static Map<String, Field> indexFields(Relation input, Node node) {
        Map<String, Field> fields = new LinkedHashMap<>();
        for (Field field : input.fields()) {
            String name = field.getLowerCaseName();
            if (name == null) {
                throw createError(MISSING_COLUMN_NAME, node, "CORRESPONDING needs a name for every column");
            }
            if (fields.put(name, field) != null) {
                throw createError(AMBIGUOUS_NAME, node, "Column '%s' appears twice in an input of CORRESPONDING", name);
            }
        }
        return fields;
    }
}
