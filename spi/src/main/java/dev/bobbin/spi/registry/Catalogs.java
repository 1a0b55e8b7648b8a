package dev.bobbin.spi.registry;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.memory.MemoryTable;
import dev.bobbin.spi.scan.ReadAheadSource;
import dev.bobbin.spi.write.WritableCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The catalogs of a node, by name. */
public record Catalogs(SortedMap<String, Catalog> byName) {
    public Catalogs {
        byName = Collections.unmodifiableSortedMap(new TreeMap<>(byName));
    }

    public static Catalogs of(Map<String, ? extends Catalog> byName) {
        return new Catalogs(new TreeMap<>(byName));
    }

    public Catalog getCatalog(String name) {
        Catalog catalog = byName.get(name);
        if (catalog == null) {
            throw new BobbinException(StandardErrorCode.CATALOG_NOT_FOUND, "Catalog '%s' not found".formatted(name));
        }
        return catalog;
    }

    public WritableCatalog getWritableCatalog(String name) {
        if (getCatalog(name) instanceof WritableCatalog catalog) {
            return catalog;
        }
        throw new BobbinException(StandardErrorCode.NOT_SUPPORTED, "Catalog '%s' is read-only".formatted(name));
    }

    /** See {@link Catalog#beginScan}. */
    public TableHandle beginScan(Session session, TableHandle table) {
        return MemoryTable.isMemoryTable(table)
                ? table
                : getCatalog(table.catalog()).beginScan(session, table);
    }

    /** Reads one split of any table, including a {@link MemoryTable} that no catalog of this node knows. */
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        if (MemoryTable.isMemoryTable(table)) {
            return MemoryTable.openSplit(split, request);
        }
        return getCatalog(table.catalog()).openSplit(table, split, request);
    }

    /** Returns a source that reads {@code splits} in turn, or nothing if their table gains nothing from read-ahead. */
    public Optional<BatchSource> openWithReadAhead(TableHandle table, List<Split> splits, ScanRequest request) {
        return !MemoryTable.isMemoryTable(table) && getCatalog(table.catalog()).opensSplitsEarly(table)
                ? Optional.of(new ReadAheadSource(splits, split -> openSplit(table, split, request)))
                : Optional.empty();
    }

    public Catalogs with(String name, Catalog catalog) {
        SortedMap<String, Catalog> extended = new TreeMap<>(byName);
        extended.put(name, catalog);
        return new Catalogs(extended);
    }
}
