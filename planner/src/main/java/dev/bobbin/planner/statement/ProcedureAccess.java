package dev.bobbin.planner.statement;

import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.planner.metadata.TableResolver;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.CallerAccess;
import io.trino.sql.tree.Node;

/** Applies the access rules to what the arguments of a procedure name. */
record ProcedureAccess(TableResolver resolver, Node call) implements CallerAccess {
    @Override
    public Table getTable(String catalog, String schema, String table) {
        return resolver.getTable(new TableName(catalog, schema, table), call);
    }

    @Override
    public TableDefinition getDefinition(String catalog, String schema, String table) {
        return resolver.getDefinition(new TableName(catalog, schema, table), call);
    }

    @Override
    public boolean canWrite(String catalog, String schema, String table) {
        return resolver.metadata().canChange(new TableName(catalog, schema, table));
    }

    @Override
    public boolean canWriteEverything() {
        return resolver.metadata().canChangeEverything();
    }

    @Override
    public void checkCanNameLocations() {
        resolver.metadata().checkCanNameLocations();
    }
}
