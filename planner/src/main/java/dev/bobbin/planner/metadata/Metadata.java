package dev.bobbin.planner.metadata;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Redaction;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.planner.metadata.AccessRules.Access;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.TableDescription.OriginalName;
import dev.bobbin.spi.TableOrigin;
import dev.bobbin.spi.TableVersion;
import dev.bobbin.spi.View;
import dev.bobbin.spi.memory.MemoryTable;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.spi.write.Procedure;
import dev.bobbin.spi.write.WritableCatalog;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalogs as one session sees them: with {@code information_schema} in each, and the {@code system} catalog. Lists omit what the access rules deny; the {@code system} catalog and the metadata tables are open to all. */
public final class Metadata {
    /** Is reported as a restriction if a row filter or a mask reads a table whose changes cannot be detected. */
    public static final String UNVERSIONED_RULE_TABLE = "unversioned rule table";

    private static final String SYSTEM_CATALOG = "system";

    private final Catalogs catalogs;
    private final Session session;

    private final AccessRules rules;
    private final FunctionPath functionPath;
    private final Consumer<String> restrictionListener;
    /** The session's user, or the user with whose rights a row filter or a mask is being analyzed. */
    private final UserIdentity reader;
    /** The owner of the view whose query is being analyzed. */
    private final @Nullable UserIdentity grantor;

    public Metadata(Catalogs catalogs, AccessRules rules, Session session) {
        this(catalogs, rules, FunctionPath.EMPTY, session, session.getIdentity(), null, _ -> {});
    }

    private Metadata(
            Catalogs catalogs,
            AccessRules rules,
            FunctionPath functionPath,
            Session session,
            UserIdentity reader,
            @Nullable UserIdentity grantor,
            Consumer<String> restrictionListener) {
        this.restrictionListener = restrictionListener;
        this.reader = reader;
        this.grantor = grantor;
        this.rules = rules;
        this.functionPath = functionPath;
        this.catalogs = catalogs;
        this.session = session;
    }

    /** Returns the catalogs as a view sees them: the user can also read what the view's {@code owner} can write. */
    public Metadata withGrantor(@Nullable String owner) {
        return new Metadata(
                catalogs,
                rules,
                functionPath,
                session,
                reader,
                owner == null ? null : rules.lookUpUser(owner),
                restrictionListener);
    }

    /** Returns the catalogs as {@code user} sees them outside any view, or the session's user if it is null. */
    public Metadata withReader(@Nullable String user) {
        return new Metadata(
                catalogs,
                rules,
                functionPath,
                session,
                user == null ? session.getIdentity() : rules.lookUpUser(user),
                null,
                restrictionListener);
    }

    /**
     * Reports each view, row filter and column rule that limits what a statement sees. The work of an earlier plan may be reused only
     * if planning its statement again reports the same set. {@code listener} may be called on several threads.
     */
    public Metadata withRestrictionListener(Consumer<String> listener) {
        return new Metadata(catalogs, rules, functionPath, session, reader, grantor, listener);
    }

    /** Reports a table that a row filter or a mask reads, since a change of its rows can revoke access. */
    public void reportRuleTable(Table table) {
        if (table.isSnapshot()) {
            reportRestriction(
                    table.getHandle(),
                    HexFormat.of().formatHex(table.getHandle().payload()));
        } else {
            restrictionListener.accept(UNVERSIONED_RULE_TABLE);
        }
    }

    /** Reports which table has {@code name}. Rules match names, so those of a table that is renamed later are unknown. */
    public void reportIdentity(TableName name, Table table) {
        table.findIdentity()
                .filter(_ -> !canChange(name))
                .ifPresent(identity -> restrictionListener.accept(name + " " + identity));
    }

    /** Includes the user's groups, since a definition can call {@code current_groups()}. */
    void reportRestriction(@Nullable Object... parts) {
        List<String> groups = session.groups();
        restrictionListener.accept(Arrays.toString(parts) + (groups == null ? null : new TreeSet<>(groups)));
    }

    Session getSession() {
        return session;
    }

    public Metadata withFunctionPath(FunctionPath path) {
        return new Metadata(catalogs, rules, path, session, reader, grantor, restrictionListener);
    }

    public MaterializedViews getMaterializedViews() {
        return new MaterializedViews(this);
    }

    @Nullable
    String getGrantorName() {
        return grantor == null ? null : grantor.user();
    }

    public StoredFunctions getFunctions() {
        return new StoredFunctions(this, functionPath);
    }

    public boolean canCallFunctions(SchemaName schema) {
        return rules.getSchemaAccess(reader, schema) != Access.NONE
                || (grantor != null && rules.getSchemaAccess(grantor, schema) == Access.WRITE);
    }

    public List<String> listCatalogs() {
        SortedSet<String> names = new TreeSet<>(catalogs.byName().keySet());
        names.add(SYSTEM_CATALOG);
        return names.stream().filter(name -> canRead(name, null, null)).toList();
    }

    public List<String> listSchemas(String catalog) {
        SortedSet<String> names = new TreeSet<>();
        getBuiltInTables(catalog).forEach(table -> names.add(table.schema()));
        findCatalog(catalog).ifPresent(source -> names.addAll(source.listSchemas()));
        return names.stream().filter(name -> canRead(catalog, name, null)).toList();
    }

    public boolean hasSchema(String catalog, String schema) {
        return canRead(catalog, schema, null)
                && (!getBuiltInTables(catalog, schema).isEmpty()
                        || findCatalog(catalog)
                                .filter(source -> source.hasSchema(schema))
                                .isPresent());
    }

    public Optional<String> findSchemaLocation(SchemaName name) {
        return findStoredSchema(name.catalog(), name.schema())
                .filter(_ -> canRead(name.catalog(), name.schema(), null))
                .flatMap(source -> source.findSchemaLocation(name.schema()));
    }

    /** Returns the tables and the views. */
    public List<String> listTables(String catalog, String schema) {
        return List.copyOf(listRelations(catalog, schema).keySet());
    }

    /** Returns the kind of each table and view by name. A name has the kind of the catalog's listing that returned it. */
    Map<String, RelationKind> listRelations(String catalog, String schema) {
        Map<String, RelationKind> kinds = new LinkedHashMap<>();
        getBuiltInTables(catalog, schema).forEach(table -> kinds.put(table.name(), RelationKind.TABLE));
        findStoredSchema(catalog, schema).ifPresent(source -> {
            source.listTables(schema).forEach(name -> kinds.put(name, RelationKind.TABLE));
            source.listViews(schema).forEach(name -> kinds.put(name, RelationKind.VIEW));
            kinds.keySet()
                    .removeIf(name ->
                            StoredFunctions.isViewName(name) || !hasAccess(reader, Access.READ, catalog, schema, name));
        });
        return kinds;
    }

    /** Returns whether the session's user can read all of {@code name} without the rights of another user. */
    public boolean canReadDirectly(TableName name) {
        return !isDeniedToUser(name)
                && findRestriction(session.getIdentity(), getBaseName(name)).isEmpty();
    }

    /** Returns whether the session's user can read nothing of {@code name} without the rights of another user. */
    public boolean isDeniedToUser(TableName name) {
        TableName base = getBaseName(name);
        return !hasAccess(session.getIdentity(), Access.READ, base.catalog(), base.schema(), base.table());
    }

    public boolean hasAccessRules() {
        return !rules.equals(AccessRules.ALLOW_ALL);
    }

    public RuleSession getRuleSession() {
        return rules.getRuleSession();
    }

    /** Raises PERMISSION_DENIED if the rename could lift a rule, since rules match names. */
    public void checkCanRename(TableName name, TableName newName) {
        rules.findRuleEndedByRename(name, newName).ifPresent(number -> {
            throw createAccessError(
                    "rename %s to %s, because access rule %d restricts only the first name. Add the new name to that rule"
                            .formatted(name, newName, number));
        });
    }

    /** A rename keeps the view's owner, so it would give a {@code view_environment} to a query that its owner has stored for other uses. */
    public void checkCanRenameViewTo(TableName newName) {
        rules.findForeignViewEnvironment(session.user(), newName).ifPresent(number -> {
            throw createAccessError(
                    "rename a view to %s, because access rule %d gives that name the view_environment of another user"
                            .formatted(newName, number));
        });
    }

    /** Like {@link #checkCanRename}. */
    public void checkCanRenameColumn(TableName name, String column, String newColumn) {
        rules.findRuleEndedByRename(name, column, newColumn).ifPresent(number -> {
            throw createAccessError(
                    "rename column %s of %s to %s, because access rule %d restricts only the first name. Add the new name to that rule, with \"optional\": true"
                            .formatted(column, name, newColumn, number));
        });
    }

    /** Returns the row filter and the column rules for {@code name}. The rights of a view's owner lift them only if {@link #isRestrictionLifted}. */
    public Optional<TableRestriction> findRestriction(TableName name) {
        Optional<TableRestriction> restriction = findRestriction(reader, name);
        restriction.ifPresent(found -> reportRestriction(
                name,
                reader.user(),
                found.filter(),
                new TreeMap<>(found.masks()),
                new TreeSet<>(found.deniedColumns())));
        return restriction;
    }

    /**
     * Returns whether {@code view}, whose query is being analyzed, reads {@code name} without the user's restriction. Its rule must name the
     * grantor, so that another user who replaces the view does not inherit that right.
     */
    public boolean isRestrictionLifted(TableName name, TableName view) {
        return grantor != null
                && rules.findViewUser(reader, view)
                        .filter(grantor.user()::equals)
                        .isPresent()
                && hasAccess(grantor, Access.WRITE, name.catalog(), name.schema(), name.table())
                && findRestriction(reader, name).isPresent();
    }

    private Optional<TableRestriction> findRestriction(UserIdentity identity, TableName name) {
        return isBuiltIn(name) ? Optional.empty() : rules.findRestriction(identity, name);
    }

    public static boolean isBuiltIn(TableName name) {
        return name.catalog().equals(SYSTEM_CATALOG)
                || !getBuiltInTables(name.catalog(), name.schema()).isEmpty();
    }

    TableName getBaseName(TableName name) {
        return new TableName(name.catalog(), name.schema(), getBaseTable(name));
    }

    /** Raises PERMISSION_DENIED for a denied name, whether or not the table exists. */
    public void checkCanRead(TableName name) {
        TableName base = getBaseName(name);

        if (!canRead(base.catalog(), base.schema(), base.table())
                || StoredFunctions.isViewName(name.table())
                || (!base.equals(name) && !canReadMetadataTables(base))) {
            throw createAccessError("read table " + name);
        }
    }

    /**
     * Returns the catalog through which the user may change a table or a view.
     *
     * @param table null to create or drop the schema
     */
    public WritableCatalog getWritableCatalog(SchemaName schema, @Nullable String table) {
        if (table == null
                ? rules.getSchemaAccess(reader, schema) != Access.WRITE
                : !canChange(new TableName(schema.catalog(), schema.schema(), table))) {
            throw createAccessError(table == null ? "change schema " + schema : "change table " + schema + "." + table);
        }
        if (findStoredSchema(schema.catalog(), schema.schema()).isEmpty()) {
            throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "Schema '%s' is read-only".formatted(schema));
        }
        return catalogs.getWritableCatalog(schema.catalog());
    }

    /** Raises PERMISSION_DENIED unless the user may write every table of every catalog. */
    public void checkCanNameLocations() {
        if (!canChangeEverything()) {
            throw createAccessError("name a location, which needs write access to every table of every catalog");
        }
    }

    public boolean canChangeEverything() {
        return catalogs.byName().keySet().stream()
                .allMatch(catalog -> catalog.equals(SYSTEM_CATALOG) || rules.canChangeAllTables(reader, catalog));
    }

    /** A metadata table describes all rows and columns of its base table. For a materialized view, that includes earlier refreshes, whose sources are unknown. */
    private boolean canReadMetadataTables(TableName base) {
        return findRestriction(base).isEmpty()
                && (canChangeEverything() || !getMaterializedViews().hasView(base));
    }

    public List<Procedure> listProcedures(String catalog) {
        return catalogs.byName().get(catalog) instanceof WritableCatalog writable
                ? writable.listProcedures()
                : List.of();
    }

    /** Returns all tables and views of the schema, if the user may change each. A refusal does not name a hidden one. */
    public List<String> listTablesToDrop(SchemaName schema) {
        Catalog catalog = catalogs.getCatalog(schema.catalog());
        List<String> names = Stream.concat(
                        catalog.listViews(schema.schema()).stream(), catalog.listTables(schema.schema()).stream())
                .toList();
        if (!names.stream()
                .allMatch(name -> hasAccess(reader, Access.WRITE, schema.catalog(), schema.schema(), name))) {
            throw createAccessError("change every table of schema " + schema);
        }
        return names;
    }

    /** Returns what has {@code name}, which is not in a built-in schema. */
    public Optional<RelationKind> findKind(TableName name) {
        checkCanRead(name);
        Catalog catalog = catalogs.getCatalog(name.catalog());
        if (catalog.hasTable(session, name.schema(), name.table())) {
            return Optional.of(
                    catalog.hasMaterializedView(name.schema(), name.table())
                            ? RelationKind.MATERIALIZED_VIEW
                            : RelationKind.TABLE);
        }
        return catalog.hasView(name.schema(), name.table()) ? Optional.of(RelationKind.VIEW) : Optional.empty();
    }

    public Optional<View> findView(TableName name) {
        checkCanRead(name);
        Optional<View> view = findStoredSchema(name.catalog(), name.schema())
                .flatMap(source -> source.findView(name.schema(), name.table()));
        view.ifPresent(found -> reportRestriction(name, found.owner(), found.catalog(), found.schema(), found.sql()));
        return view;
    }

    /** Returns the definition of a table, or the columns and the comment of a view. */
    public Optional<TableDefinition> findDefinition(TableName name) {
        Optional<TableDefinition> definition = readDefinition(name, () -> findTableDefinition(name));
        definition.flatMap(_ -> findBypass(name)).ifPresent(reason -> {
            throw createBypassError(name, reason);
        });
        return definition;
    }

    private Optional<TableDefinition> readDefinition(TableName name, Supplier<Optional<TableDefinition>> tableReader) {
        checkCanRead(name);
        Optional<TableRestriction> restriction = findRestriction(name);
        Optional<TableDefinition> definition = Redaction.callRedacting(restriction.isPresent(), tableReader)
                .or(() -> findView(name).map(View::toDefinition));
        return restriction.isEmpty() ? definition : definition.map(restriction.get()::restrictDefinition);
    }

    /** Returns a thread-safe {@link #findDefinition} for many tables of {@code schema}, which omits a table that its origin denies. */
    Function<TableName, Optional<TableDefinition>> createDefinitionReader(SchemaName schema) {
        Function<String, Optional<TableDefinition>> tables = findStoredSchema(schema.catalog(), schema.schema())
                .map(source -> source.createDefinitionReader(session, schema.schema()))
                .orElse(null);
        return tables == null
                ? this::findDefinition
                : name -> readDefinition(name, () -> tables.apply(name.table()))
                        .filter(_ -> findBypass(name).isEmpty());
    }

    public Optional<Table> findTable(String catalog, String schema, String name, @Nullable TableVersion version) {
        TableName tableName = new TableName(catalog, schema, name);
        checkCanRead(tableName);
        // An earlier version can have a masked column under another name, or a filtered row with other values.
        if (version != null && findRestriction(tableName).isPresent()) {
            throw createAccessError("read other versions of table " + tableName);
        }
        List<MetadataTable> builtIn = getBuiltInTables(catalog, schema);
        if (builtIn.isEmpty()) {
            Optional<Table> table = findCatalog(catalog)
                    .flatMap(source -> version == null
                            ? source.findTable(session, schema, name)
                            : source.findTable(session, schema, name, version));
            table.ifPresent(found -> checkOrigin(tableName, found));
            return table;
        }
        if (version != null) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED, "Tables of schema " + schema + " have no versions");
        }
        reportRestriction(rules.describeRules());
        // All references of a statement share this table, so a view's owner must not widen its listing.
        return builtIn.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .map(table -> new MemoryTable(
                        catalog,
                        schema,
                        name,
                        table.columns(),
                        filter -> table.rows()
                                .apply(new MetadataListing(withReader(null), catalog, filter))
                                .toList()));
    }

    /** Raises PERMISSION_DENIED if {@code name} escapes a rule for the original name or an ancestor of {@code table}. */
    void checkOrigin(TableName name, Table table) {
        if (mayBeLimited(name.catalog())) {
            findBypass(name, getOrigin(name, table)).ifPresent(reason -> {
                throw createBypassError(name, reason);
            });
        }
    }

    private BobbinException createBypassError(TableName name, String reason) {
        return createAccessError("read table %s, because %s".formatted(getBaseName(name), reason));
    }

    /** Like {@link #findBypass(TableName, TableOrigin)}, for a table that is not opened. */
    private Optional<String> findBypass(TableName name) {
        return findStoredSchema(name.catalog(), name.schema())
                .filter(_ -> mayBeLimited(name.catalog()))
                .flatMap(source -> Redaction.callRedacting(
                        !canReadDirectly(name),
                        () -> source.findTableOrigin(session, name.schema(), getBaseTable(name))))
                .flatMap(origin -> findBypass(name, origin));
    }

    /** Returns whether a rule may deny or restrict a table of {@code catalog} for the user or the grantor. */
    boolean mayBeLimited(String catalog) {
        return rules.hasLimitingRule(reader, catalog) || (grantor != null && rules.hasLimitingRule(grantor, catalog));
    }

    /** A metadata table has the original name of its base table. */
    TableOrigin getOrigin(TableName name, Table table) {
        TableName base = getBaseName(name);
        Optional<Table> baseTable = base.equals(name)
                ? Optional.of(table)
                : catalogs.getCatalog(name.catalog()).findTable(session, base.schema(), base.table());
        return new TableOrigin(baseTable.flatMap(Table::findOriginalName).orElse(null), table.listAncestors());
    }

    /** Returns why reading {@code name} would bypass a rule for one of the names in {@code origin}. */
    Optional<String> findBypass(TableName name, TableOrigin origin) {
        OriginalName original = origin.originalName();
        if (original != null
                && bypassesOriginalName(
                        getBaseName(name), new TableName(name.catalog(), original.schema(), original.table()))) {
            return Optional.of(
                    "an access rule restricts the name under which it was created. Add the present name to that rule, or to an earlier one");
        }
        return origin.ancestors().stream()
                        .anyMatch(ancestor -> bypassesAncestor(
                                name, new TableName(name.catalog(), ancestor.schema(), ancestor.table())))
                ? Optional.of("it is a partition or a child of a table that a rule limits, and no rule names it")
                : Optional.empty();
    }

    /** Another engine can rename a table without {@link #checkCanRename}. The rights of a view's owner lift a denial, but no restriction. */
    private boolean bypassesOriginalName(TableName name, TableName originalName) {
        return rules.findRuleOfOriginalName(reader, originalName, name)
                .filter(rule -> rule.restriction() != null
                        || grantor == null
                        || !hasAccess(grantor, Access.WRITE, name.catalog(), name.schema(), name.table()))
                .isPresent();
    }

    /** The rights of a view's owner lift the denial of {@code ancestor}, but not its restriction. */
    private boolean bypassesAncestor(TableName name, TableName ancestor) {
        return hasAccess(reader, Access.READ, name.catalog(), name.schema(), name.table())
                ? rules.bypassesAncestorRule(reader, name, ancestor)
                : findRestriction(ancestor).isPresent()
                        || (grantor != null && rules.bypassesAncestorRule(grantor, name, ancestor));
    }

    private Optional<TableDefinition> findTableDefinition(TableName name) {
        return findStoredSchema(name.catalog(), name.schema())
                .map(source -> source.findTableDefinition(session, name.schema(), name.table()))
                .orElseGet(() -> findTable(name.catalog(), name.schema(), name.table(), null)
                        .map(table -> TableDefinition.ofColumns(table.getColumns())));
    }

    private BobbinException createAccessError(String action) {
        return new BobbinException(
                StandardErrorCode.PERMISSION_DENIED,
                "Access Denied: user '%s' cannot %s".formatted(session.user(), action));
    }

    /** A table or a view with the name of a metadata table would hide it, so that needs access to the base table too. */
    public boolean canChange(TableName name) {
        return hasAccess(reader, Access.WRITE, name.catalog(), name.schema(), name.table())
                && hasAccess(reader, Access.WRITE, name.catalog(), name.schema(), getBaseTable(name));
    }

    private String getBaseTable(TableName name) {
        return findStoredSchema(name.catalog(), name.schema())
                .map(source -> source.getBaseTable(name.schema(), name.table()))
                .orElse(name.table());
    }

    boolean canRead(String catalog, @Nullable String schema, @Nullable String table) {
        return hasAccess(reader, Access.READ, catalog, schema, table)
                || (grantor != null && hasAccess(grantor, Access.WRITE, catalog, schema, table));
    }

    private boolean hasAccess(
            UserIdentity identity, Access required, String catalog, @Nullable String schema, @Nullable String table) {
        if (catalog.equals(SYSTEM_CATALOG)) {
            return true;
        }
        boolean builtIn = schema != null && !getBuiltInTables(catalog, schema).isEmpty();
        return rules.getAccess(identity, catalog, builtIn ? null : schema, builtIn ? null : table)
                        .compareTo(required)
                >= 0;
    }

    /** Returns the catalog, unless the schema is built in. */
    Optional<Catalog> findStoredSchema(String catalog, String schema) {
        return findCatalog(catalog)
                .filter(_ -> getBuiltInTables(catalog, schema).isEmpty());
    }

    Optional<Catalog> findCatalog(String catalog) {
        return Optional.ofNullable(catalogs.byName().get(catalog));
    }

    private static List<MetadataTable> getBuiltInTables(String catalog) {
        return catalog.equals(SYSTEM_CATALOG) ? SystemTables.TABLES : InformationSchema.TABLES;
    }

    private static List<MetadataTable> getBuiltInTables(String catalog, String schema) {
        return getBuiltInTables(catalog).stream()
                .filter(table -> table.schema().equals(schema))
                .toList();
    }
}
