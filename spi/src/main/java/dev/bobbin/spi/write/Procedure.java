package dev.bobbin.spi.write;

import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.Table;
import java.util.List;
import java.util.function.Function;

/** A change of one table that a connector defines. The planner checks that the user may change the table, and then calls {@code begin}. */
public sealed interface Procedure {
    String name();

    List<String> parameters();

    /** ALTER TABLE EXECUTE of a change that needs no tasks. */
    record TableMaintenance(String name, List<String> parameters, Function<ProcedureCall, ChangeHandle> begin)
            implements Procedure {}

    /** ALTER TABLE EXECUTE with an optional WHERE, whose tasks read rows and write them again. */
    record TableRewrite(String name, List<String> parameters, Rewriter begin) implements Procedure {}

    /**
     * {@code CALL catalog.system.name(...)}. The first two parameters name the schema and the table.
     *
     * @param requiresTable false if the table need not exist
     */
    record SystemCall(
            String name, List<String> parameters, boolean requiresTable, Function<ProcedureCall, ChangeHandle> begin)
            implements Procedure {}

    interface Rewriter {
        /** @param filter a deterministic predicate over {@link Table#getAllColumns()} */
        Compaction apply(ProcedureCall call, Table table, Expression filter);
    }
}
