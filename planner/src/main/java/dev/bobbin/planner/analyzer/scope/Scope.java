package dev.bobbin.planner.analyzer.scope;

import static dev.bobbin.planner.syntax.SemanticErrorCode.AMBIGUOUS_NAME;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.planner.analyzed.RandomCalls;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.syntax.SyntaxTrees;
import io.trino.sql.tree.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The columns and WITH queries that a name can refer to. An inner scope hides the names of its ancestors. */
public final class Scope {
    private final @Nullable Scope parent;
    private final List<Field> fields;
    private final List<DeclaredFunction> functions;
    private final ListMultimap<String, Field> fieldsByName = ArrayListMultimap.create();
    private final Map<String, NamedQuery> namedQueries;
    private final Set<ColumnReference> outerSymbols = new LinkedHashSet<>();
    private final Map<List<Object>, Expression> subqueryExpressions = new HashMap<>();

    private @Nullable WrittenExpressions writtenExpressions;
    private @Nullable Relation relation;

    private Scope(
            @Nullable Scope parent,
            List<Field> fields,
            Map<String, NamedQuery> namedQueries,
            List<DeclaredFunction> functions) {
        this.parent = parent;
        writtenExpressions = parent == null ? null : parent.writtenExpressions;
        this.functions = functions;
        this.fields = fields;
        this.namedQueries = namedQueries;
        for (Field field : fields) {
            String name = field.getLowerCaseName();
            if (name != null) {
                fieldsByName.put(name, field);
            }
        }
    }

    public static Scope createRoot() {
        return new Scope(null, List.of(), Map.of(), List.of());
    }

    public Scope withFields(List<Field> newFields) {
        return new Scope(this, newFields, Map.of(), functions);
    }

    public Scope withRelation(Relation relation) {
        Scope scope = withFields(relation.fields());
        scope.relation = relation;
        relation.hiddenFields()
                .forEach(field -> scope.fieldsByName.put(requireNonNull(field.getLowerCaseName()), field));
        return scope;
    }

    public Scope withNamedQuery(String name, NamedQuery query) {
        return new Scope(this, List.of(), Map.of(name, query), functions);
    }

    public Scope withFunction(DeclaredFunction function) {
        return new Scope(
                this,
                List.of(),
                Map.of(),
                ImmutableList.<DeclaredFunction>builder()
                        .addAll(functions)
                        .add(function)
                        .build());
    }

    public Scope withWrittenExpressions() {
        Scope scope = withFields(List.of());
        scope.writtenExpressions = new WrittenExpressions();
        return scope;
    }

    /** Returns null outside a query with grouping sets. */
    public @Nullable WrittenExpressions getWrittenExpressions() {
        return writtenExpressions;
    }

    public List<DeclaredFunction> listFunctions() {
        return functions;
    }

    /** Returns the symbols of ancestors that lookups through this scope have returned so far. */
    public Set<ColumnReference> getOuterSymbols() {
        return outerSymbols;
    }

    /** Returns the column that has the lower-case name {@code parts}, in the nearest scope that has one. */
    @Nullable
    public Field findField(List<String> parts, Node node) {
        List<String> prefix = parts.subList(0, parts.size() - 1);
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Field match = null;
            for (Field field : scope.fieldsByName.get(parts.getLast())) {
                if (!field.hasQualifier(prefix)) {
                    continue;
                }
                if (match != null && !match.symbol().equals(field.symbol())) {
                    throw createError(AMBIGUOUS_NAME, node, "Column '%s' is ambiguous", String.join(".", parts));
                }
                match = field;
            }
            if (match != null) {
                if (match.origin() != null && match.origin().denied()) {
                    throw createError(
                            StandardErrorCode.PERMISSION_DENIED,
                            node,
                            "Access Denied: cannot read column '%s' of table %s",
                            match.origin().column(),
                            match.origin().table());
                }
                recordReference(match, scope);
                return match;
            }
        }
        return null;
    }

    /** Returns the number of nearer FROM clauses than that of {@code field}, which a lookup has returned. */
    public int countSkippedRelations(Field field) {
        int count = 0;
        for (Scope scope = this;
                scope != null && !scope.fieldsByName.containsEntry(field.getLowerCaseName(), field);
                scope = scope.parent) {
            if (scope.relation != null && !scope.fields.isEmpty()) {
                count++;
            }
        }
        return count;
    }

    /** Returns the number of FROM clauses that have a relation with the name {@code prefix}, or any relation if it is empty. */
    public int countRelations(List<String> prefix) {
        int count = 0;
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.hasRelation(prefix)) {
                count++;
            }
        }
        return count;
    }

    private boolean hasRelation(List<String> prefix) {
        return relation != null && fields.stream().anyMatch(field -> field.hasQualifier(prefix));
    }

    /** Returns the nearest FROM clause that has a column of a relation with the name {@code prefix}. */
    public Optional<Relation> findRelation(List<String> prefix) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            if (scope.hasRelation(prefix)) {
                return Optional.ofNullable(scope.relation);
            }
        }
        return Optional.empty();
    }

    /** Returns the columns of the nearest relation that has the lower-case name {@code prefix}, or none. */
    public List<Field> findRelationFields(List<String> prefix) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            List<Field> matches = scope.fields.stream()
                    .filter(field -> field.hasQualifier(prefix))
                    .toList();
            for (Field match : matches) {
                recordReference(match, scope);
            }
            if (!matches.isEmpty()) {
                return matches;
            }
        }
        return List.of();
    }

    /** Returns the names of the visible columns whose relation has the name {@code prefix}. */
    public List<String> listFieldNames(List<String> prefix) {
        List<String> names = new ArrayList<>();
        for (Scope scope = this; scope != null; scope = scope.parent) {
            for (Field field : scope.fields) {
                String name = field.getLowerCaseName();
                if (name != null && field.hasQualifier(prefix)) {
                    names.add(name);
                }
            }
        }
        return names;
    }

    /**
     * Returns one expression for all equal deterministic sub-queries in this scope, so that they match in GROUP BY and run
     * once. {@code usage} is whatever else the expression depends on.
     */
    public Expression getSubqueryExpression(
            Node subquery, List<Object> usage, Subqueries subqueries, Supplier<Expression> analysis) {
        List<Object> key = List.of(SyntaxTrees.getStructure(subquery), usage);
        Expression expression = subqueryExpressions.get(key);
        if (expression == null) {
            expression = analysis.get();
            if (!RandomCalls.containsRandomCall(expression, subqueries)) {
                subqueryExpressions.put(key, expression);
            }
        }
        return expression;
    }

    @Nullable
    public NamedQuery findNamedQuery(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            NamedQuery query = scope.namedQueries.get(name);
            if (query != null) {
                return query;
            }
        }
        return null;
    }

    public List<String> listNamedQueries() {
        List<String> names = new ArrayList<>();
        for (Scope scope = this; scope != null; scope = scope.parent) {
            names.addAll(scope.namedQueries.keySet());
        }
        return names;
    }

    @SuppressWarnings("ReferenceEquality")
    private void recordReference(Field field, Scope owner) {
        for (Scope scope = this; scope != null && scope != owner; scope = scope.parent) {
            scope.outerSymbols.add(field.symbol());
        }
    }
}
