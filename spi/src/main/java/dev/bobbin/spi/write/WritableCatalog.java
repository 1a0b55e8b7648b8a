package dev.bobbin.spi.write;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.View;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A catalog that SQL can change. Every change has the same lifecycle: a coordinator begins it, which changes nothing and may be
 * repeated or abandoned; the handle is logged; tasks write files, if it adds rows; any number of coordinators call {@link
 * #commit}; the outcome is logged; and {@link #cleanUp} removes the garbage.
 *
 * <p>A handle identifies the table or view that existed when the change began, so its commit never affects a later one of
 * the same name. {@code key} is the {@link ChangeHandle#idempotencyKey()}. A null {@code branch} is the main one.
 */
public interface WritableCatalog extends Catalog {
    ChangeHandle beginCreateSchema(String key, String schema, SaveMode mode, @Nullable String location);

    /** Drops {@code relations}, the names of tables and views, one by one. The commit is rejected with SCHEMA_NOT_EMPTY if the schema has others. */
    default ChangeHandle beginDropSchema(String key, String schema, List<String> relations) {
        throw createUnsupportedError("DROP SCHEMA");
    }

    /**
     * The table appears, or is replaced, together with its rows.
     *
     * @param sources the tables that the statement reads. If the replaced table is among them, a concurrent change of its rows is a conflict.
     */
    WritePlan beginCreateTable(
            String key,
            String schema,
            String table,
            TableDefinition definition,
            SaveMode mode,
            Collection<Table> sources);

    default ChangeHandle beginDropTable(String key, String schema, String table) {
        throw createUnsupportedError("DROP TABLE");
    }

    default ChangeHandle beginRenameTable(String key, String schema, String table, String newSchema, String newTable) {
        throw createUnsupportedError("ALTER TABLE");
    }

    default WritePlan beginInsert(String key, String schema, String table, @Nullable String branch) {
        throw createUnsupportedError("INSERT");
    }

    /**
     * Begins the removal of the rows for which {@code filter}, a deterministic predicate over {@link Table#getAllColumns()}, is true.
     * It returns nothing unless metadata shows that these rows are whole files.
     */
    default Optional<ChangeHandle> beginDeleteFiles(
            String key, Table table, Expression filter, @Nullable String branch) {
        throw createUnsupportedError("changing rows");
    }

    /**
     * Begins a change of single rows. Its writers take three further columns: the {@link dev.bobbin.spi.HiddenColumns#ROW_ID} of the row to
     * delete, or nulls, and a boolean that says whether the leading columns are a row to add. The leading columns end with the
     * table's {@link dev.bobbin.spi.HiddenColumns#LINEAGE}, if it has any.
     */
    default WritePlan beginRowChange(String key, RowChange change) {
        throw createUnsupportedError("changing rows");
    }

    default ChangeHandle beginAlterTable(String key, String schema, String table, TableAlteration alteration) {
        throw createUnsupportedError("ALTER TABLE");
    }

    /** Begins ANALYZE. Its writer takes one row: the number of rows, and that of the distinct values in each of {@code columns}. */
    default ChangeHandle beginAnalyze(String key, Table table, List<Column> columns) {
        throw createUnsupportedError("ANALYZE");
    }

    /** Returns the properties that a {@link TableDefinition} may have. */
    List<TableProperty> listTableProperties();

    default List<Procedure> listProcedures() {
        return List.of();
    }

    default ChangeHandle beginRenameView(String key, String schema, String name, String newSchema, String newName) {
        throw createUnsupportedError("views");
    }

    default ChangeHandle beginCommentView(String key, String schema, String name, TableAlteration.SetComment comment) {
        throw createUnsupportedError("views");
    }

    default ChangeHandle beginCreateView(String key, String schema, String name, View view, SaveMode mode) {
        throw createUnsupportedError("views");
    }

    default ChangeHandle beginDropView(String key, String schema, String name) {
        throw createUnsupportedError("views");
    }

    /**
     * Creates, replaces or refreshes a materialized view. Its definition and its rows change together.
     *
     * @param replaced the table of the existing view, for {@link SaveMode#REPLACE}. A concurrent refresh or replacement is a conflict.
     * @param scope the rows of {@code replaced} that a refresh removes
     */
    default WritePlan beginMaterializeView(
            String key,
            String schema,
            String name,
            TableDefinition definition,
            MaterializedView view,
            SaveMode mode,
            @Nullable Table replaced,
            RefreshScope scope) {
        throw createUnsupportedError("materialized views");
    }

    /** Returns the row count of the table's commit that has {@code clientKey}. It throws if that was of another statement. */
    default Optional<Long> findClientCommit(String schema, String table, ClientKey clientKey) {
        throw createUnsupportedError("idempotency_key");
    }

    /** Returns a change of rows that stores {@code clientKey} with its commit, and has no effect if the table has the key already. */
    default ChangeHandle addClientKey(ChangeHandle change, ClientKey clientKey) {
        throw createUnsupportedError("idempotency_key");
    }

    /** Returns the rows that tasks must write before the commit of {@code change}, which a {@link Procedure} has begun. */
    default Optional<Compaction> findRowCopy(Session session, ChangeHandle change) {
        return Optional.empty();
    }

    /**
     * Starts the files of one attempt. Workers call this.
     *
     * @param memoryLimitBytes the most that the writer buffers
     */
    TableWriter openWriter(ChangeHandle change, long memoryLimitBytes);

    /**
     * Applies the change atomically, unless an earlier call has, and returns the same outcome as that call. Any exception
     * means that the outcome is unknown, and the caller repeats the call.
     *
     * <p>A caller may be paused anywhere, for any time, while another one decides. So each commit attempt reads the catalog, looks
     * for the key in what it read, calls {@code fence}, and then makes one update that is conditional on what it read.
     *
     * @param files from {@link TableWriter#finish()} of exactly one attempt of each task; the same in every call
     */
    CommitResult commit(ChangeHandle change, List<byte[]> files, CommitFence fence);

    /**
     * Deletes the files that writers of the change made, other than {@code keptFiles}.
     * It is idempotent, and is called more than once to catch late writers. It never deletes a file that is
     * or may still be committed: if the outcome is open, it first aborts the change, or else deletes nothing.
     *
     * @param keptFiles those passed to {@link #commit}; none if that was never called or returned a rejection
     * @param committed whether the logged outcome is {@link CommitResult.Committed}
     */
    void cleanUp(ChangeHandle change, List<byte[]> keptFiles, boolean committed);

    /** Precedes {@link #cleanUp} if the logged outcome is that the change is never committed, and not that it is unknown. It is idempotent. */
    default void discardChange(ChangeHandle change) {}

    /** Returns empty if no change leaves garbage. */
    default Optional<GarbageCollector> findGarbageCollector() {
        return Optional.empty();
    }

    private static BobbinException createUnsupportedError(String feature) {
        return new BobbinException(StandardErrorCode.NOT_SUPPORTED, "This catalog does not support " + feature);
    }
}
