package dev.bobbin.spi.write;

import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;

/** What the user of a {@link Procedure} may use besides its target. A refusal is {@code PERMISSION_DENIED}. */
public interface CallerAccess {
    /** Returns a table of which the user may read all rows and columns. */
    Table getTable(String catalog, String schema, String table);

    /** Returns the definition of a table that the user may read. */
    TableDefinition getDefinition(String catalog, String schema, String table);

    /** Returns whether the user may create, change and drop a table of that name. */
    boolean canWrite(String catalog, String schema, String table);

    /** Returns whether the user may write every table of every catalog. */
    boolean canWriteEverything();

    /** A location can be that of any table's files, so only a user who may write every table of every catalog may name one. */
    void checkCanNameLocations();
}
