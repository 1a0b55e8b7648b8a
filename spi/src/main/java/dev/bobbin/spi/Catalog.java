package dev.bobbin.spi;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A source of tables. It is thread-safe. Schema, table and column names are lower case. */
public interface Catalog {
    List<String> listSchemas();

    /** Returns whether the schema exists. A generator has more schemas than it lists. */
    default boolean hasSchema(String schema) {
        return listSchemas().contains(schema);
    }

    /** Returns the location that SHOW CREATE SCHEMA prints. */
    default Optional<String> findSchemaLocation(String schema) {
        return Optional.empty();
    }

    /** Returns the schema's tables, or none if it does not exist. */
    List<String> listTables(String schema);

    /** Returns the table's current version. Coordinators call this. */
    Optional<Table> findTable(Session session, String schema, String table);

    /** Returns an earlier version of the table. */
    default Optional<Table> findTable(Session session, String schema, String table, TableVersion version) {
        throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "This catalog does not support versioned tables");
    }

    /** Returns the table whose access rules apply to {@code table}: the one that a metadata table describes, or else itself. */
    default String getBaseTable(String schema, String table) {
        return table;
    }

    /** Returns whether the table exists, even if it cannot be read. */
    default boolean hasTable(Session session, String schema, String table) {
        return findTableDefinition(session, schema, table).isPresent();
    }

    /** Returns whether the view exists, even if it cannot be read. */
    default boolean hasView(String schema, String view) {
        return findView(schema, view).isPresent();
    }

    /** Returns what SHOW CREATE TABLE prints, or nothing if the table does not exist. */
    default Optional<TableDefinition> findTableDefinition(Session session, String schema, String table) {
        return findTable(session, schema, table).map(found -> TableDefinition.ofColumns(found.getColumns()));
    }

    /** Returns what {@link Table#findOriginalName} and {@link Table#listAncestors} would. A catalog whose tables have either overrides this. */
    default Optional<TableOrigin> findTableOrigin(Session session, String schema, String table) {
        return Optional.empty();
    }

    /** Returns a thread-safe {@link #findTableDefinition} for many tables of {@code schema}, which may list the schema only once. */
    default Function<String, Optional<TableDefinition>> createDefinitionReader(Session session, String schema) {
        return table -> findTableDefinition(session, schema, table);
    }

    /** Returns the schema's views, which {@link #listTables} omits, or none if the schema does not exist. */
    default List<String> listViews(String schema) {
        return List.of();
    }

    default Optional<View> findView(String schema, String view) {
        return Optional.empty();
    }

    default boolean supportsMaterializedViews() {
        return false;
    }

    /** A materialized view is listed, described, renamed and dropped as a table, but {@code findTable} does not return it. */
    default Optional<MaterializedView.Stored> findMaterializedView(Session session, String schema, String name) {
        return Optional.empty();
    }

    /** Returns false for a table whose metadata is damaged. */
    default boolean hasMaterializedView(String schema, String name) {
        return false;
    }

    /** Returns whether releases up to 0.5.0 compared the values of one of the table's columns as text, which could give wrong rows. */
    default boolean hadInexactColumns(String schema, String table) {
        return false;
    }

    /** Returns what distinguishes a table or a view from any other that has had its name. Only catalogs with materialized views know it. */
    default Optional<String> findIdentity(String schema, String name) {
        return Optional.empty();
    }

    /** Reads one split, which is never a pack. Workers call this. A missing, changed or corrupt file raises an error that names it. */
    BatchSource openSplit(TableHandle table, Split split, ScanRequest request);

    default ReadLatency getReadLatency(TableHandle table) {
        return ReadLatency.NONE;
    }
}
