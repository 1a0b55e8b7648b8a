package dev.bobbin.planner.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.ConnectorProperties;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.TypeNames;
import dev.bobbin.functions.FunctionRegistry;
import dev.bobbin.functions.expression.SessionDependence;
import dev.bobbin.functions.signature.FunctionProperty;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.MaterializedView.Source;
import dev.bobbin.spi.MaterializedView.SourceKind;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.View;
import io.trino.sql.tree.AtLocal;
import io.trino.sql.tree.CurrentCatalog;
import io.trino.sql.tree.CurrentDate;
import io.trino.sql.tree.CurrentSchema;
import io.trino.sql.tree.CurrentTime;
import io.trino.sql.tree.CurrentTimestamp;
import io.trino.sql.tree.CurrentUser;
import io.trino.sql.tree.DereferenceExpression;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.LocalTime;
import io.trino.sql.tree.LocalTimestamp;
import io.trino.sql.tree.Node;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects what the query of a materialized view uses, while it is analyzed. It refuses whatever would make the rows depend on the user. */
public final class RefreshSources {
    /** Their results are constant within one query, but are not determined by their arguments. */
    private static final Set<String> CONTEXT_FUNCTIONS = Set.of("now", "current_date", "current_timezone", "version");

    private final Set<Source> sources = new LinkedHashSet<>();
    /** The sources whose changes a later refresh can find. */
    private final Map<Source, Table> checkpointedTables = new LinkedHashMap<>();
    /** The refreshes of other views whose stored rows are read. After a rollback, these can replace such a view's query with the same sources. */
    private final Set<MaterializedView.Refresh> storedRefreshes = new LinkedHashSet<>();

    private boolean usesHiddenColumn;
    private boolean isRepeatable = true;
    private boolean usesTimeZone;
    private boolean usesLocale;
    private boolean usesFunctionPath;

    /** @param metadata that of the view which names the table, as in the other methods */
    public void addTable(Metadata metadata, TableName name, Table table, boolean isCurrentVersion) {
        TableName base = metadata.getBaseName(name);
        if (Metadata.isBuiltIn(name)
                || (!base.equals(name) && metadata.getMaterializedViews().hasView(base))) {
            throw createUserError("table " + name);
        }
        boolean isTracked = isCurrentVersion && table.isSnapshot();
        isRepeatable &= isTracked;
        Source source = addSource(metadata, SourceKind.TABLE, name, isTracked ? computeVersion(table) : null, table);
        if (isTracked && table.findCheckpoint().isPresent()) {
            checkpointedTables.put(source, table);
        }
    }

    public void addView(Metadata metadata, TableName name, View view) {
        addSource(metadata, SourceKind.VIEW, name, computeVersion(view), null);
    }

    public void addMaterializedView(Metadata metadata, TableName name, MaterializedView.Stored stored) {
        addSource(metadata, SourceKind.MATERIALIZED_VIEW, name, computeVersion(stored), stored.table());
    }

    /**
     * The stored rows of another materialized view need access to its sources.
     *
     * @param canExpire whether that view has a limited grace period, after which its result changes with its sources
     */
    public void addStoredRows(Metadata metadata, MaterializedView.Refresh refresh, boolean canExpire) {
        storedRefreshes.add(refresh);
        isRepeatable &= !canExpire
                || (refresh.isRepeatable() && metadata.getMaterializedViews().hasCurrentAnalysis(refresh));
        usesFunctionPath |= canExpire && refresh.functionPath() != null;
        usesTimeZone |= refresh.timeZone() != null;
        usesLocale |= refresh.locale() != null;
        refresh.sources().stream()
                .filter(source -> canExpire || !isAbsentFunction(source))
                .forEach(source -> sources.add(canExpire ? source : source.withoutVersion()));
    }

    /** @param overloads empty if the call has skipped {@code name}, so that a later function of that name would replace the one it found */
    public void addStoredFunction(Metadata metadata, TableName name, List<StoredFunctions.Definition> overloads) {
        addSource(metadata, SourceKind.FUNCTION, name, computeVersion(overloads), null);
    }

    /** Adds a call of a stored function without a schema. */
    public void addFunctionPath() {
        usesFunctionPath = true;
    }

    /** Adds a {@code TABLESAMPLE} clause, which selects rows at random. */
    public void addSample() {
        isRepeatable = false;
    }

    /** Adds one node of an expression, without its children. */
    public void addExpression(Node node) {
        String function = node instanceof FunctionCall call ? call.getName().getSuffix() : "";
        if (node instanceof CurrentUser
                || node instanceof CurrentCatalog
                || node instanceof CurrentSchema
                || function.equals("current_groups")) {
            throw createUserError(node.toString());
        }
        Node name = node instanceof DereferenceExpression dereference
                ? dereference.getField().orElse(null)
                : node;
        usesHiddenColumn |=
                name instanceof Identifier identifier && identifier.getValue().startsWith("$");
        usesTimeZone |= node instanceof AtLocal;
        if (node instanceof CurrentDate
                || node instanceof CurrentTime
                || node instanceof CurrentTimestamp
                || node instanceof LocalTime
                || node instanceof LocalTimestamp
                || node instanceof AtLocal
                || CONTEXT_FUNCTIONS.contains(function)
                || FunctionRegistry.hasProperty(function, FunctionProperty.NONDETERMINISTIC)) {
            isRepeatable = false;
        }
    }

    /** Adds an analyzed call, which can be an implicit cast, without its arguments. */
    public void addCall(Expression.Call call) {
        usesTimeZone |= SessionDependence.usesTimeZone(call);
        usesLocale |= SessionDependence.usesLocale(call);
        isRepeatable &= !SessionDependence.usesStartTime(call);
    }

    public MaterializedView.Refresh toRefresh(Metadata metadata) {
        Session session = metadata.getSession();
        return new MaterializedView.Refresh(
                session.startEpochMillis(),
                isRepeatable,
                List.copyOf(sources),
                usesTimeZone ? session.timeZone() : null,
                usesLocale ? session.locale() : null,
                listCatalogProperties(session, sources),
                usesFunctionPath ? metadata.getFunctions().listPathSchemas() : null,
                MaterializedView.Refresh.ANALYSIS_VERSION);
    }

    /** Returns the tables of {@link #toCheckpoint}, in its order. */
    public List<Table> listCheckpointedTables() {
        return List.copyOf(checkpointedTables.values());
    }

    /** Returns whether the rows may depend on the files of a table, which a compaction changes. */
    public boolean usesHiddenColumn() {
        return usesHiddenColumn;
    }

    /** @param refresh the result of {@link #toRefresh} */
    public MaterializedView.Checkpoint toCheckpoint(MaterializedView.Refresh refresh, TableDefinition definition) {
        return new MaterializedView.Checkpoint(
                computeDigest(Arrays.asList(
                        Lists.transform(
                                refresh.sources(),
                                source -> checkpointedTables.containsKey(source) ? source.withoutVersion() : source),
                        storedRefreshes,
                        refresh.timeZone(),
                        refresh.locale(),
                        refresh.catalogProperties(),
                        refresh.functionPath(),
                        refresh.analysisVersion(),
                        Lists.transform(
                                definition.columns(),
                                column -> column.name() + " " + TypeNames.getQuotedName(column.type())),
                        definition.properties())),
                checkpointedTables.values().stream()
                        .map(table -> table.findCheckpoint().orElseThrow())
                        .toList());
    }

    /** Returns the properties of {@code session} that can change the rows of {@code sources}. */
    static SortedMap<String, String> listCatalogProperties(Session session, Collection<Source> sources) {
        SortedMap<String, String> properties = new TreeMap<>();
        sources.stream()
                .filter(source -> source.kind() == SourceKind.TABLE)
                .forEach(source -> properties.putAll(ConnectorProperties.listReadValues(session, source.catalog())));
        return properties;
    }

    public static boolean isAbsentFunction(Source source) {
        return source.kind() == SourceKind.FUNCTION && computeVersion(List.of()).equals(source.version());
    }

    /** Returns the version that {@code source} has now, or nothing if it no longer exists. */
    static Optional<String> findCurrentVersion(Metadata metadata, Source source, SourceLoader loader) {
        Metadata inView = metadata.withGrantor(source.grantor());
        TableName name = getName(source);
        return switch (source.kind()) {
            case TABLE -> loader.loadTable(inView, name).map(RefreshSources::computeVersion);
            case VIEW ->
                metadata.findStoredSchema(source.catalog(), source.schema())
                        .flatMap(catalog -> catalog.findView(source.schema(), source.name()))
                        .map(RefreshSources::computeVersion);
            case MATERIALIZED_VIEW -> loader.loadMaterializedView(inView, name).map(RefreshSources::computeVersion);
            case FUNCTION -> Optional.of(computeVersion(inView.getFunctions().listOverloads(name)));
        };
    }

    static TableName getName(Source source) {
        return new TableName(source.catalog(), source.schema(), source.name());
    }

    @CanIgnoreReturnValue
    private Source addSource(
            Metadata metadata, SourceKind kind, TableName name, @Nullable String version, @Nullable Table table) {
        String identity = kind == SourceKind.FUNCTION
                ? null
                : metadata.getMaterializedViews().findIdentity(name).orElse(null);
        Source source = new Source(
                kind,
                name.catalog(),
                name.schema(),
                name.table(),
                metadata.getGrantorName(),
                version,
                identity,
                table == null ? null : metadata.getOrigin(name, table));
        sources.add(source);
        return source;
    }

    private static String computeVersion(Table table) {
        return Hashing.sha256().hashBytes(table.getHandle().payload()).toString();
    }

    private static String computeVersion(View view) {
        return computeDigest(Arrays.asList(
                view.owner(),
                view.catalog(),
                view.schema(),
                view.sql(),
                Lists.transform(
                        view.columns(), column -> column.name() + " " + TypeNames.getQuotedName(column.type()))));
    }

    private static String computeVersion(MaterializedView.Stored stored) {
        return computeDigest(List.of(computeVersion(stored.table()), computeVersion(stored.toView())));
    }

    private static String computeVersion(List<StoredFunctions.Definition> overloads) {
        return computeDigest(Lists.transform(overloads, StoredFunctions.Definition::sql));
    }

    private static String computeDigest(List<?> texts) {
        return Hashing.sha256().hashString(texts.toString(), UTF_8).toString();
    }

    private static BobbinException createUserError(String construct) {
        return new BobbinException(
                StandardErrorCode.NOT_SUPPORTED,
                "A materialized view cannot use %s, which depends on the reader's session".formatted(construct));
    }
}
