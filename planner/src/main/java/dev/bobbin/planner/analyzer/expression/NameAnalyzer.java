package dev.bobbin.planner.analyzer.expression;

import static dev.bobbin.core.error.NameSuggestions.suggestName;
import static dev.bobbin.core.error.StandardErrorCode.COLUMN_NOT_FOUND;
import static dev.bobbin.core.error.StandardErrorCode.TYPE_MISMATCH;
import static dev.bobbin.planner.syntax.SemanticErrorCode.AMBIGUOUS_NAME;
import static dev.bobbin.planner.syntax.SemanticErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static dev.bobbin.planner.syntax.SemanticErrors.createNotSupportedError;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.planner.analyzer.scope.DefinitionInputs;
import dev.bobbin.planner.analyzer.scope.Field;
import dev.bobbin.planner.syntax.SemanticErrors;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Resolves references to columns, lambda parameters and row fields. Letter case never matters. */
public final class NameAnalyzer {
    private NameAnalyzer() {}

    public static String getLowerCaseName(Identifier identifier) {
        return identifier.getValue().toLowerCase(Locale.ROOT);
    }

    public static boolean mayBeBuiltIn(QualifiedName function) {
        return function.getPrefix()
                .map(schema -> schema.getParts().equals(List.of("system", "builtin")))
                .orElse(true);
    }

    /** Returns the name if {@code node} is an identifier or a chain of identifiers. */
    public static @Nullable QualifiedName findQualifiedName(Node node) {
        return switch (node) {
            case Identifier identifier -> QualifiedName.of(List.of(identifier));
            case DereferenceExpression dereference -> DereferenceExpression.getQualifiedName(dereference);
            default -> null;
        };
    }

    static Expression analyzeIdentifier(Identifier node, ExpressionScope scope) {
        List<String> parts = List.of(getLowerCaseName(node));
        Expression value = findValue(parts, node, scope);
        if (value == null) {
            throw createColumnNotFoundError(parts, node, scope);
        }
        return value;
    }

    /** Returns whether {@code name} is a column, a lambda parameter or a variable. */
    static boolean isValueName(Identifier name, ExpressionScope scope) {
        return findValue(List.of(getLowerCaseName(name)), name, scope) != null
                || scope.interceptor().intercept(name, scope) != null;
    }

    static Expression analyzeDereference(DereferenceExpression node, ExpressionScope scope) {
        Identifier field = node.getField()
                .orElseThrow(() -> SemanticErrors.createNotSupportedError(node, "'*' inside an expression"));
        QualifiedName name = DereferenceExpression.getQualifiedName(node);
        if (name == null) {
            return getRowField(ExpressionAnalyzer.analyze(node.getBase(), scope), getLowerCaseName(field), node);
        }
        // The longest prefix that names a column is the column; the other parts are row fields.
        List<String> parts = name.getParts();
        int longestPrefix = scope.lambdaParameters().containsKey(parts.getFirst()) ? 1 : parts.size();
        for (int length = longestPrefix; length > 0; length--) {
            Expression value = findValue(parts.subList(0, length), node, scope);
            if (value != null) {
                for (String part : parts.subList(length, parts.size())) {
                    value = getRowField(value, part, node);
                }
                return value;
            }
        }
        throw createColumnNotFoundError(parts, node, scope);
    }

    private static @Nullable Expression findValue(List<String> parts, Node node, ExpressionScope scope) {
        if (parts.size() == 1 && scope.lambdaParameters().containsKey(parts.getFirst())) {
            return scope.lambdaParameters().get(parts.getFirst());
        }
        Field field = scope.names().findField(parts, node);
        if (field == null) {
            return null;
        }
        DefinitionInputs inputs = scope.context().getNames().inputs();
        if (scope.names().countRelations(parts.subList(0, parts.size() - 1)) > 1) {
            inputs.getOuterNames().addUnqualifiedName();
        }
        int level = scope.names().countSkippedRelations(field);
        if (level > 0 && (parts.size() == 1 || skipsNearerRelation(parts, field, scope))) {
            checkOuterColumn(parts.getLast(), node, inputs);
            inputs.getOuterNames().addUse(parts.getLast(), level, node, field.symbol());
        }
        return field.symbol();
    }

    /** Returns whether a nearer relation has the qualifier of {@code parts}, but not its column. */
    private static boolean skipsNearerRelation(List<String> parts, Field field, ExpressionScope scope) {
        return scope.names()
                .findRelation(parts.subList(0, parts.size() - 1))
                .filter(relation -> !relation.fields().contains(field)
                        && !relation.hiddenFields().contains(field))
                .isPresent();
    }

    /** An unqualified name resolves to an enclosing query whenever the nearest one lacks it, which can make a condition always true. */
    private static void checkOuterColumn(String name, Node node, DefinitionInputs inputs) {
        if (inputs.isDeniedColumn(name)) {
            throw createError(
                    StandardErrorCode.PERMISSION_DENIED,
                    node,
                    "Access Denied: '%s' is the name of a denied column. If it means a column of an enclosing query, qualify it",
                    name);
        }
        if (inputs.needsQualifiedOuterColumns()) {
            throw createError(
                    COLUMN_NOT_FOUND,
                    node,
                    "The tables of the sub-query have no column '%s'. If it means a column of an enclosing query, qualify it",
                    name);
        }
    }

    public static Expression getRowField(Expression row, String name, Node node) {
        if (row.type() == SimpleType.JSON) {
            throw createNotSupportedError(node, "The dot notation on a JSON value");
        }
        if (!(row.type() instanceof RowType rowType)) {
            throw createError(TYPE_MISMATCH, node, "Cannot access field '%s' of type %s: not a ROW", name, row.type());
        }
        List<String> names = new ArrayList<>();
        for (RowType.Field field : rowType.fields()) {
            names.add(field.name() == null ? "" : field.name().toLowerCase(Locale.ROOT));
        }
        int index = names.indexOf(name);
        if (index < 0) {
            throw createError(
                    INVALID_COLUMN_REFERENCE,
                    node,
                    "Type %s has no field '%s'%s",
                    rowType,
                    name,
                    suggestName(name, names));
        }
        if (index != names.lastIndexOf(name)) {
            throw createError(AMBIGUOUS_NAME, node, "Ambiguous row field reference: %s", name);
        }
        return ExpressionFactory.createFieldAccess(row, index);
    }

    private static BobbinException createColumnNotFoundError(List<String> parts, Node node, ExpressionScope scope) {
        List<String> candidates = scope.names().listFieldNames(parts.subList(0, parts.size() - 1));
        return createError(
                COLUMN_NOT_FOUND,
                node,
                "Column '%s' cannot be resolved%s",
                String.join(".", parts),
                suggestName(parts.getLast(), candidates));
    }
}
