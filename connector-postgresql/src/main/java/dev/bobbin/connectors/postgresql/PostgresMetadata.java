package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/** Queries PostgreSQL's system catalogs. It finds only what the role may read. */
record PostgresMetadata(Connection connection, PostgresTypes types) {
    /** Omits pg_catalog, whose views bypass the access rules: pg_stats has column values, and pg_stat_activity the filters of other users. */
    private static final String SCHEMAS = """
            SELECT nspname FROM pg_catalog.pg_namespace
            WHERE nspname !~ '^(pg_|information_schema$)' AND has_schema_privilege(oid, 'USAGE')""";

    /** The privilege is null for a table that was dropped after the snapshot, and may have been replaced. */
    private static final String TABLES = """
            SELECT relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
            WHERE nspname = ? AND relkind IN ('r', 'p', 'v', 'm', 'f') AND has_any_column_privilege(c.oid, 'SELECT') IS NOT FALSE""";

    private static final String SNAPSHOT_ID = """
            SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE nspname = ? AND relname = ?""";

    static final String SERIALIZATION_FAILURE_STATE = "40001";

    /** The function of a view may read any foreign table, since the catalog has no dependencies of its body. */
    private static final String RELATION = """
            SELECT relkind IN ('r', 'p', 'v') AND has_table_privilege(oid, 'SELECT'),
                current_setting('server_encoding') = 'UTF8', obj_description(oid, 'pg_class'),
                EXISTS (
                    WITH RECURSIVE sources(id) AS (
                        SELECT c.oid
                        UNION SELECT source FROM sources, LATERAL (
                            SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = id
                            UNION ALL SELECT refobjid FROM pg_catalog.pg_rewrite r
                            JOIN pg_catalog.pg_class v ON v.oid = ev_class AND v.relkind = 'v'
                            JOIN pg_catalog.pg_depend ON classid = 'pg_catalog.pg_rewrite'::regclass AND objid = r.oid
                            WHERE ev_class = id AND refclassid = 'pg_catalog.pg_class'::regclass) s(source))
                    SELECT FROM sources, pg_catalog.pg_foreign_table WHERE ftrelid = id OR EXISTS (
                        SELECT FROM pg_catalog.pg_rewrite r JOIN pg_catalog.pg_depend ON classid = 'pg_catalog.pg_rewrite'::regclass AND objid = r.oid
                        WHERE ev_class = id AND refclassid = 'pg_catalog.pg_proc'::regclass)),
                relkind = 'v' OR EXISTS (SELECT FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v')
            FROM pg_catalog.pg_class c WHERE oid = ?::oid""";

    private static final String ANCESTORS = """
            WITH RECURSIVE ancestors(id) AS (
                SELECT inhparent FROM pg_catalog.pg_inherits WHERE inhrelid = ?::oid
                UNION SELECT inhparent FROM pg_catalog.pg_inherits JOIN ancestors ON inhrelid = id)
            SELECT nspname, relname FROM ancestors JOIN pg_catalog.pg_class c ON c.oid = id JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace""";

    /** A domain has its base type. The quantities are numbers, times and intervals; {@code regclass} and its like print names. */
    private static final String COLUMNS = """
            SELECT attname, CASE WHEN base.typnamespace = 'pg_catalog'::regnamespace THEN base.typname ELSE '' END AS type_name,
                greatest(atttypmod, declared.typtypmod) AS modifier, base.typtype = 'e' AS is_enum, base.typname AS base_name,
                EXISTS (SELECT FROM pg_catalog.pg_type element WHERE element.oid = base.typelem AND element.typtype = 'e') AS is_enum_array,
                base.typcategory IN ('N', 'D', 'T') AND base.typname !~ '^reg' AS is_quantity,
                coalesce(collisdeterministic, true) AS is_deterministic, attnotnull, col_description(attrelid, attnum) AS comment
            FROM pg_catalog.pg_attribute
            JOIN pg_catalog.pg_type declared ON declared.oid = atttypid
            JOIN pg_catalog.pg_type base ON base.oid = coalesce(nullif(declared.typbasetype, 0), atttypid)
            LEFT JOIN pg_catalog.pg_collation c ON c.oid = attcollation
            WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND has_column_privilege(attrelid, attnum, 'SELECT') ORDER BY attnum""";

    /** A negative n_distinct is a fraction of the rows. */
    private static final String STATISTICS = """
            SELECT attname, CASE WHEN n_distinct < 0 THEN -n_distinct * reltuples ELSE n_distinct END, null_frac, avg_width
            FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
            JOIN pg_catalog.pg_stats ON schemaname = nspname AND tablename = relname WHERE c.oid = ?::regclass ORDER BY inherited""";

    static final String SET_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '200ms'";
    static final String LOCK_TIMEOUT_STATE = "55P03";
    private static final long LOCKED_TABLE_ROW_COUNT = 1_000_000;

    /**
     * @param id the relation's OID
     * @param misorderedColumnNames the columns of numbers, times or intervals that are read as text
     * @param inexactColumnNames the columns that are read as text, which can differ between equal values
     */
    record Description(
            String id,
            PostgresRelation relation,
            TableDefinition definition,
            Set<String> misorderedColumnNames,
            Set<String> inexactColumnNames) {}

    private record Attribute(
            PostgresColumn column, ColumnDefinition definition, boolean isMisordered, boolean isInexact) {}

    private interface RowMapper<T> {
        T mapRow(ResultSet row) throws SQLException;
    }

    List<String> listSchemas() throws SQLException {
        return toLowerCase(queryRows(SCHEMAS, row -> row.getString(1)));
    }

    List<String> listTables(String schema) throws SQLException {
        Optional<String> stored = findName(schema, SCHEMAS);
        return stored.isEmpty() ? List.of() : toLowerCase(queryRows(TABLES, row -> row.getString(1), stored.get()));
    }

    Optional<Description> findTable(String schema, String table) throws SQLException {
        Optional<String> storedSchema = findName(schema, SCHEMAS);
        if (storedSchema.isEmpty()) {
            return Optional.empty();
        }
        Optional<String> storedTable = findName(table, TABLES, storedSchema.get());
        if (storedTable.isEmpty()) {
            return Optional.empty();
        }
        // A cast of a name to regclass uses the current catalog, whose relation may lack rows in the snapshot.
        String id = queryRows(SNAPSHOT_ID, row -> row.getString(1), storedSchema.get(), storedTable.get())
                .getFirst();
        String sqlName = quoteName(storedSchema.get()) + "." + quoteName(storedTable.get());
        Description description = describeTable(id, sqlName);
        if (!id.equals(getCurrentId(sqlName))) {
            throw new SQLException(
                    sqlName + " was replaced while its definition was read", SERIALIZATION_FAILURE_STATE);
        }
        return Optional.of(description);
    }

    /** Returns 0 if no relation has the name. */
    private String getCurrentId(String sqlName) throws SQLException {
        return queryRows("SELECT coalesce(to_regclass(?)::oid, 0::oid)", row -> row.getString(1), sqlName)
                .getFirst();
    }

    Description describeTable(String sqlName) throws SQLException {
        return describeTable(getCurrentId(sqlName), sqlName);
    }

    private Description describeTable(String id, String sqlName) throws SQLException {
        List<Attribute> attributes = queryRows(COLUMNS, this::readAttribute, id).stream()
                .flatMap(Optional::stream)
                .toList();
        if (attributes.stream()
                        .map(attribute -> attribute.definition().name())
                        .distinct()
                        .count()
                < attributes.size()) {
            throw createAmbiguityError("Some columns of " + sqlName);
        }
        return queryRows(
                        RELATION,
                        row -> new Description(
                                id,
                                new PostgresRelation(
                                        sqlName,
                                        row.getBoolean(1),
                                        row.getBoolean(2),
                                        row.getBoolean(4),
                                        row.getBoolean(4) || row.getBoolean(5),
                                        attributes.stream()
                                                .map(Attribute::column)
                                                .toList()),
                                new TableDefinition(
                                        attributes.stream()
                                                .map(Attribute::definition)
                                                .toList(),
                                        row.getString(3),
                                        Collections.emptySortedMap()),
                                selectNames(attributes, Attribute::isMisordered),
                                selectNames(attributes, Attribute::isInexact)),
                        id)
                .stream()
                .findFirst()
                .orElseThrow(() -> new BobbinException(
                        StandardErrorCode.TABLE_NOT_FOUND, "Table %s was dropped".formatted(sqlName)));
    }

    private static Set<String> selectNames(List<Attribute> attributes, Predicate<Attribute> predicate) {
        return attributes.stream()
                .filter(predicate)
                .map(attribute -> attribute.definition().name())
                .collect(Collectors.toUnmodifiableSet());
    }

    List<Table.Ancestor> listAncestors(Description table) throws SQLException {
        return queryRows(
                ANCESTORS,
                row -> new Table.Ancestor(
                        row.getString(1).toLowerCase(Locale.ROOT),
                        row.getString(2).toLowerCase(Locale.ROOT)),
                table.id());
    }

    private Optional<Attribute> readAttribute(ResultSet row) throws SQLException {
        Optional<Type> type = types.findType(row.getString("type_name"), row.getInt("modifier"));
        if (type.isEmpty() && types.ignoresUnsupportedTypes() && !row.getBoolean("is_enum")) {
            return Optional.empty();
        }
        String name = row.getString("attname");
        Column column = new Column(name.toLowerCase(Locale.ROOT), type.orElse(VarcharType.VARCHAR));
        return Optional.of(new Attribute(
                new PostgresColumn(
                        column,
                        type.isPresent() ? quoteName(name) : formatAsText(quoteName(name)),
                        row.getBoolean("is_deterministic")),
                new ColumnDefinition(
                        column.name(), column.type(), !row.getBoolean("attnotnull"), row.getString("comment")),
                type.isEmpty() && row.getBoolean("is_quantity"),
                type.isEmpty()
                        && !row.getBoolean("is_enum")
                        && !row.getBoolean("is_enum_array")
                        && !PostgresTypes.hasCanonicalText(row.getString("base_name"))));
    }

    /** Gives the text that PostgreSQL's clients get. A cast can differ, as that of {@code inet} adds a prefix length. */
    private static String formatAsText(String column) {
        return "(CASE WHEN num_nulls(%1$s) = 0 THEN format('%%s', %1$s) END)".formatted(column);
    }

    /** Returns the results of the last ANALYZE, by lower-case column name. */
    Map<String, ColumnStatistics> readStatistics(String sqlName) throws SQLException {
        return queryRows(
                        STATISTICS,
                        row -> Map.entry(
                                row.getString(1).toLowerCase(Locale.ROOT),
                                new ColumnStatistics(
                                        row.getDouble(2), row.getDouble(3), row.getDouble(4), Value.NULL, Value.NULL)),
                        sqlName)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, inherited) -> inherited));
    }

    /** Does not wait for a locked table, since the requests of all queries share a few connections. */
    long estimateRowCount(String query) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(SET_LOCK_TIMEOUT);
            String plan = queryRows("EXPLAIN (FORMAT JSON) " + query, row -> row.getString(1))
                    .getFirst();
            return (long)
                    JsonMapper.shared().readTree(plan).at("/0/Plan/Plan Rows").asDouble();
        } catch (SQLException e) {
            if (!LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
                throw e;
            }
            return LOCKED_TABLE_ROW_COUNT;
        }
    }

    /** Returns the stored name that equals {@code name}, or else the only one that does in lower case. */
    private Optional<String> findName(String name, String query, String... parameters) throws SQLException {
        List<String> matches = queryRows(query, row -> row.getString(1), parameters).stream()
                .filter(stored -> stored.toLowerCase(Locale.ROOT).equals(name))
                .toList();
        if (matches.contains(name)) {
            return Optional.of(name);
        }
        if (matches.size() > 1) {
            throw createAmbiguityError("The names " + matches);
        }
        return matches.stream().findFirst();
    }

    private <T> List<T> queryRows(String query, RowMapper<T> mapper, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(query)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setString(index + 1, parameters[index]);
            }
            List<T> results = new ArrayList<>();
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    results.add(mapper.mapRow(rows));
                }
            }
            return results;
        }
    }

    private static BobbinException createAmbiguityError(String subject) {
        return new BobbinException(
                StandardErrorCode.NOT_SUPPORTED, subject + " differ only in letter case, which is not supported");
    }

    private static List<String> toLowerCase(List<String> names) {
        return names.stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .distinct()
                .sorted()
                .toList();
    }

    private static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
