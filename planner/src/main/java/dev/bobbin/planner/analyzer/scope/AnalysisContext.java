package dev.bobbin.planner.analyzer.scope;

import static dev.bobbin.core.error.StandardErrorCode.INVALID_PARAMETER_USAGE;
import static dev.bobbin.planner.syntax.SemanticErrorCode.QUERY_HAS_TOO_MANY_STAGES;
import static dev.bobbin.planner.syntax.SemanticErrors.createError;

import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.functions.expression.SessionDependence;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expression.ColumnReference;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.planner.analyzed.AnalyzedNode;
import dev.bobbin.planner.analyzed.ExpressionWalker;
import dev.bobbin.planner.analyzed.Subqueries;
import dev.bobbin.planner.analyzed.Subquery;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.metadata.RefreshSources;
import dev.bobbin.planner.metadata.RuleSession;
import dev.bobbin.planner.metadata.SourceLoader;
import dev.bobbin.planner.metadata.StoredFunctions;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.metadata.TableResolver;
import dev.bobbin.planner.syntax.ParsedStatement;
import dev.bobbin.planner.syntax.QueryLimits;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableVersion;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Query;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that the analysis of one statement shares. One thread uses it. */
public final class AnalysisContext implements SourceLoader {
    private record TableKey(TableName name, @Nullable TableVersion version) {}

    private final QueryAnalysis queryAnalysis;
    private final Session session;
    private final ParsedStatement source;
    private final @Nullable Map<NodeRef<Parameter>, Expression> parameterValues;
    private final Subqueries subqueries = new Subqueries();
    private final Map<TableKey, Optional<Table>> tables = new LinkedHashMap<>();
    private final Map<NodeRef<Parameter>, Type> inferredTypes = new HashMap<>();
    private final List<Table> readTables = new ArrayList<>();
    private final IdentityHashMap<Type, Type> explicitCastSources = new IdentityHashMap<>();
    private final Map<TableName, List<StoredFunctions.Definition>> functions = new HashMap<>();
    private final Map<TableName, Optional<MaterializedView.Stored>> materializedViews = new LinkedHashMap<>();
    private @Nullable RefreshSources refreshSources;
    private @Nullable String changeKey;
    private NameContext names;
    private int symbolCount;
    private int relationCount;
    private long routineWork;
    private final List<String> planNotes = new ArrayList<>();
    private int privilegedReadCount;

    /** {@code parameterValues} is null to describe a prepared statement, whose parameters are then untyped nulls. */
    public AnalysisContext(
            QueryAnalysis queryAnalysis,
            TableResolver resolver,
            Session session,
            ParsedStatement source,
            @Nullable Map<NodeRef<Parameter>, Expression> parameterValues) {
        names = new NameContext(resolver, session, List.of(), false);
        this.queryAnalysis = queryAnalysis;
        this.session = session;
        this.source = source;
        this.parameterValues = parameterValues;
    }

    /** Sets the idempotency key of the statement's change, and returns this context. With null, the change gets a new key. */
    public AnalysisContext withChangeKey(@Nullable String key) {
        changeKey = key;
        return this;
    }

    public Optional<String> findChangeKey() {
        return Optional.ofNullable(changeKey);
    }

    public Session getSession() {
        return session;
    }

    /** Returns the text that the statement was parsed from, which for EXECUTE is that of the prepared statement. */
    public ParsedStatement getSource() {
        return source;
    }

    public void addExplicitCast(Type source, Type target) {
        explicitCastSources.put(target, source);
    }

    /**
     * Returns whether {@code target}, which contains a row type, is the instance that a CAST from a different type {@code source} has
     * created. Rewrites of an expression keep that instance, and an implicit coercion elsewhere has another.
     */
    public boolean hasExplicitCast(Type source, Type target) {
        return !source.equals(target) && source.equals(explicitCastSources.get(target));
    }

    /** Returns the tables that the statement and its views name. */
    public List<TableName> listTableNames() {
        return tables.entrySet().stream()
                .filter(entry -> entry.getValue().isPresent()
                        || materializedViews
                                .getOrDefault(entry.getKey().name(), Optional.empty())
                                .isPresent())
                .map(entry -> entry.getKey().name())
                .distinct()
                .toList();
    }

    public TableResolver getResolver() {
        return names.resolver();
    }

    public Subqueries getSubqueries() {
        return subqueries;
    }

    public Relation analyzeSubquery(Query node, Scope outerScope) {
        return queryAnalysis.analyzeQuery(node, outerScope, this);
    }

    public NameContext getNames() {
        return names;
    }

    public <T> T analyzeWithNames(NameContext innerNames, Supplier<T> analysis) {
        NameContext outerNames = names;
        names = innerNames;
        try {
            return analysis.get();
        } finally {
            names = outerNames;
        }
    }

    /** Returns the table, in the same version for all references of the statement. */
    public Optional<Table> findTable(TableName name, @Nullable TableVersion version, Node node) {
        // An earlier reference may have been in a view, with its owner's rights.
        getResolver().checkCanRead(name, node);
        boolean isPrivileged = !getResolver().metadata().canReadDirectly(name);
        if (isPrivileged) {
            privilegedReadCount++;
        }
        Optional<Table> table = tables.computeIfAbsent(
                new TableKey(name, version),
                _ -> Redaction.callRedacting(isPrivileged, () -> getResolver().findTable(name, version, node)));
        table.ifPresent(readTables::add);
        table.ifPresent(found -> getResolver().metadata().reportIdentity(name, found));
        table.ifPresent(found ->
                recordSource(sources -> sources.addTable(getResolver().metadata(), name, found, version == null)));
        if (names.insideRule()) {
            table.ifPresent(getResolver().metadata()::reportRuleTable);
        }
        return table;
    }

    /** Adds a line to the output of EXPLAIN. */
    public void addPlanNote(String note) {
        planNotes.add(note);
    }

    public List<String> listPlanNotes() {
        return List.copyOf(planNotes);
    }

    /** Like {@link #findTable}, which has not found {@code name}. */
    public Optional<MaterializedView.Stored> findMaterializedView(TableName name) {
        Metadata metadata = getResolver().metadata();
        Optional<MaterializedView.Stored> view = loadMaterializedView(metadata, name);
        view.ifPresent(found -> recordSource(sources -> sources.addMaterializedView(metadata, name, found)));
        if (names.insideRule()) {
            view.ifPresent(found -> metadata.reportRuleTable(found.table()));
        }
        return view;
    }

    /** Stored rows that are used because a table is unchanged are a read of that table, in the version of the statement's other references. */
    @Override
    public Optional<Table> loadTable(Metadata metadata, TableName name) {
        Optional<Table> table =
                tables.computeIfAbsent(new TableKey(name, null), _ -> SourceLoader.UNCACHED.loadTable(metadata, name));
        table.ifPresent(readTables::add);
        return table;
    }

    @Override
    public Optional<MaterializedView.Stored> loadMaterializedView(Metadata metadata, TableName name) {
        return materializedViews.computeIfAbsent(name, metadata.getMaterializedViews()::findView);
    }

    /** Returns a context with the present names, whose analysis adds nothing to this statement. */
    public AnalysisContext createSeparateContext() {
        AnalysisContext separate = new AnalysisContext(queryAnalysis, getResolver(), session, source, parameterValues);
        separate.names = names;
        return separate;
    }

    /** Returns the collector of all that the analysis uses from now on. */
    public RefreshSources collectSources() {
        refreshSources = new RefreshSources();
        return refreshSources;
    }

    /** Calls {@code recorder} if the query of a materialized view is being analyzed. An access rule is no part of that query. */
    public void recordSource(Consumer<RefreshSources> recorder) {
        if (refreshSources != null && !names.insideRule()) {
            recorder.accept(refreshSources);
        }
    }

    /** Returns the overloads of a stored function that the user may call, in the same version for all calls of the statement. */
    public List<StoredFunctions.Definition> findFunctions(TableName name) {
        Metadata metadata = getResolver().metadata();
        List<StoredFunctions.Definition> overloads = metadata.canCallFunctions(name.getSchemaName())
                ? functions.computeIfAbsent(name, metadata.getFunctions()::listOverloads)
                : List.of();
        if (!overloads.isEmpty() && !metadata.withReader(null).canCallFunctions(name.getSchemaName())) {
            // A plan or an error would show the body.
            privilegedReadCount++;
        }
        recordSource(sources -> sources.addStoredFunction(metadata, name, overloads));
        return overloads;
    }

    /** Returns the table of each reference of the statement so far, also in views. */
    public List<Table> getReadTables() {
        return List.copyOf(readTables);
    }

    /** Returns the symbol that {@code expression} is, or the outer symbols of the sub-query that it is, or none. */
    public Set<ColumnReference> getDirectSymbols(Expression expression) {
        if (expression instanceof ColumnReference symbol) {
            return Set.of(symbol);
        }
        Subquery subquery = subqueries.find(expression);
        return subquery == null ? Set.of() : subquery.outerSymbols();
    }

    public ColumnReference createSymbol(Type type) {
        ThreadControl.yieldIfNeeded();
        QueryLimits.checkTypeSize(type);
        return new ColumnReference(symbolCount++, type);
    }

    public List<ColumnReference> createSymbols(List<Type> types) {
        return types.stream().map(this::createSymbol).toList();
    }

    /** Records the types that the parameters among {@code nodes} were coerced to. */
    public void recordCoercions(List<? extends Node> nodes, List<Expression> coercedValues) {
        for (int i = 0; i < nodes.size(); i++) {
            if (nodes.get(i) instanceof Parameter parameter) {
                inferredTypes.put(NodeRef.of(parameter), coercedValues.get(i).type());
            }
        }
    }

    public Type getInferredType(Parameter parameter) {
        return inferredTypes.getOrDefault(NodeRef.of(parameter), SimpleType.UNKNOWN);
    }

    /** Returns the values of the parameters, in the order of the statement's text. */
    public List<Expression> listParameterValues() {
        return parameterValues == null
                ? List.of()
                : parameterValues.entrySet().stream()
                        .sorted(Comparator.comparingInt(
                                entry -> entry.getKey().getNode().getId()))
                        .map(Map.Entry::getValue)
                        .toList();
    }

    public boolean isDescribing() {
        return parameterValues == null;
    }

    public Expression getParameterValue(Parameter parameter) {
        if (parameterValues == null) {
            return new Expression.Literal(SimpleType.UNKNOWN, Value.NULL);
        }
        Expression value = parameterValues.get(NodeRef.of(parameter));
        if (value == null) {
            throw createError(INVALID_PARAMETER_USAGE, parameter, "Query takes no parameters");
        }
        return value;
    }

    /**
     * Evaluates an expression that has no symbols and no sub-queries. In a rule it has the {@link RuleSession}. Whether a view needs that is not
     * known yet, so there another result in it is a deviation.
     */
    public Value evaluate(Expression expression) {
        recordSource(sources -> new ExpressionWalker(subqueries, sources::addCall).visitExpression(expression));
        RuleSession rules = getResolver().metadata().getRuleSession();
        if (names.enclosingViews().isEmpty()
                || !CallProperties.containsCall(expression, SessionDependence::usesTimeZoneOrLocale)) {
            return evaluateInSession(expression, session);
        }
        Session ruleSession = session.withTimeZoneAndLocale(rules.timeZone().getId(), AnalyzedNode.SecureView.LOCALE);
        if (names.insideRule()) {
            return evaluateInSession(expression, ruleSession);
        }
        Value value = evaluateInSession(expression, session);
        Expression attempt = new Expression.Call(Operators.TRY, List.of(expression), expression.type());
        rules.findDeviation(session)
                .filter(_ -> !value.equals(evaluateInSession(attempt, ruleSession)))
                .ifPresent(names.inputs()::addDeviation);
        return value;
    }

    private static Value evaluateInSession(Expression expression, Session session) {
        return ExpressionCompiler.evaluateConstant(expression, new EvaluationContext(session, session.randomSeed()));
    }

    public void addPrivilegedRead() {
        privilegedReadCount++;
    }

    /** Returns a count that grows with each reference that reads rows or columns which the user cannot. */
    public int getPrivilegedReadCount() {
        return privilegedReadCount;
    }

    public int getRelationCount() {
        return relationCount;
    }

    public void addRelations(int count, Node node) {
        relationCount += count;
        if (relationCount > QueryLimits.MAX_RELATION_COUNT) {
            throw createError(
                    QUERY_HAS_TOO_MANY_STAGES,
                    node,
                    "Query has more than %s tables and sub-queries once its WITH queries are expanded",
                    QueryLimits.MAX_RELATION_COUNT);
        }
    }

    /** Counts the operators that the expansion of a SQL function has processed. Each enclosing call or statement processes them again. */
    public void addRoutineWork(int operatorCount, Node node) {
        routineWork += operatorCount;
        if (routineWork > QueryLimits.MAX_ROUTINE_WORK) {
            throw createError(
                    StandardErrorCode.QUERY_TEXT_TOO_LARGE,
                    node,
                    "Expanding the SQL functions processes more than %s operators. Use fewer nested calls or statements",
                    QueryLimits.MAX_ROUTINE_WORK);
        }
    }
}
