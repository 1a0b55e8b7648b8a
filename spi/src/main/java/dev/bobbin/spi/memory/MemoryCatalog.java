package dev.bobbin.spi.memory;

import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.FixedCatalog;
import dev.bobbin.spi.ScanRequest;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A catalog with a fixed set of {@link MemoryTable}s. */
public final class MemoryCatalog extends FixedCatalog {
    private final SortedMap<String, SortedMap<String, MemoryTable>> schemas = new TreeMap<>();

    public MemoryCatalog(List<MemoryTable> tables) {
        for (MemoryTable table : tables) {
            TableHandle handle = table.getHandle();
            schemas.computeIfAbsent(handle.schema(), _ -> new TreeMap<>()).put(handle.table(), table);
        }
    }

    @Override
    public List<String> listSchemas() {
        return List.copyOf(schemas.keySet());
    }

    @Override
    public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
        return SavedRows.openSplit(split, request);
    }

    @Override
    protected SortedMap<String, MemoryTable> getTables(String schema) {
        return schemas.getOrDefault(schema, Collections.emptySortedMap());
    }
}
