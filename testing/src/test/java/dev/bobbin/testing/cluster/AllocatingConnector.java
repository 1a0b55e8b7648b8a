package dev.bobbin.testing.cluster;

import com.google.common.reflect.Reflection;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDescription;
import dev.bobbin.spi.memory.SavedRows;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.Connector;
import dev.bobbin.spi.registry.ConnectorContext;
import dev.bobbin.spi.split.SplitSource;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.WritableCatalog;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a defect: it allocates without a reservation and without a yield point, until an allocation fails. The lookup of a table
 * does so in arrays whose size in bytes is the table's name, and the commit of CREATE SCHEMA does so once it has its permit. The name of
 * the schema selects the kind of defect.
 */
public final class AllocatingConnector implements Connector {
    static final String TYPE = "allocating";
    static final String MARKER_FILE_PROPERTY = "allocating.marker-file";

    /** The line that a coordinator prints before it runs a defect. Its argument is the size of the arrays. */
    static final String DEFECT_MESSAGE_FORMAT = "The defect allocates arrays of %d bytes";

    private static final int COMMIT_ARRAY_BYTES = 1000;
    private static final int WORKER_ARRAY_BYTES = 8 << 20;
    private static final List<byte[]> LEAKED_ARRAYS = new ArrayList<>();
    private static final CountDownLatch HEAP_FULL = new CountDownLatch(1);

    private record OneRowTable(TableHandle handle) implements Table {
        @Override
        public TableHandle getHandle() {
            return handle;
        }

        @Override
        public List<Column> getColumns() {
            return List.of(new Column("x", VarcharType.VARCHAR));
        }

        @Override
        public long getRowCount() {
            return 1;
        }

        @Override
        public ColumnStatistics getColumnStatistics(Column column) {
            return new ColumnStatistics(1, 0, Long.BYTES, Value.NULL, Value.NULL);
        }

        @Override
        public Batch getSample(List<Column> columns) {
            return TableDescription.createEmptySample(columns);
        }

        @Override
        public SplitSource openSplitSource(List<Column> columns, Expression filter) {
            return SavedRows.saveRows(columns, Stream.of(List.of(Value.of("row"))));
        }
    }

    @Override
    public List<String> getCatalogTypes() {
        return List.of(TYPE);
    }

    @Override
    public List<ConfigKey<?>> getConfigKeys() {
        return List.of();
    }

    @Override
    public Map<String, Catalog> createCatalogs(List<CatalogConfig> configs, ConnectorContext context) {
        return configs.stream()
                .collect(Collectors.toMap(
                        CatalogConfig::name,
                        config -> Reflection.newProxy(
                                WritableCatalog.class,
                                (proxy, method, arguments) -> callMethod(config.name(), proxy, method, arguments))));
    }

    private static @Nullable Object callMethod(String catalog, Object proxy, Method method, Object[] arguments)
            throws Throwable {
        return switch (method.getName()) {
            case "listSchemas" -> List.of("job_thread", "other_thread", "leak", "large", "slow");
            case "listTables" -> {
                if (arguments[0].equals("large")) {
                    holdMostOfHeapOnce();
                } else if (arguments[0].equals("slow")) {
                    allocateInFullHeapOnce();
                }
                yield List.of("listed");
            }
            case "openSplit" -> {
                fillWorkerHeapOnce(((TableHandle) arguments[0]).table());
                yield SavedRows.openSplit((Split) arguments[1], (ScanRequest) arguments[2]);
            }
            case "findTable" -> {
                if (arguments[1].equals("worker")) {
                    yield Optional.of(
                            new OneRowTable(new TableHandle(catalog, "worker", (String) arguments[2], new byte[0])));
                }
                runDefect((String) arguments[1], Integer.parseInt((String) arguments[2]));
                yield Optional.empty();
            }
            case "beginCreateSchema" ->
                new ChangeHandle(catalog, (String) arguments[1], (String) arguments[0], new byte[0]);
            case "commit" -> {
                ((CommitFence) arguments[2]).checkLeadership();
                runDefect(((ChangeHandle) arguments[0]).target(), COMMIT_ARRAY_BYTES);
                throw new IllegalStateException("The commit's thread has ended without a result");
            }
            case "cleanUp" -> null;
            case "hashCode" -> catalog.hashCode();
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        };
    }

    /** Stands for valid planning that needs four fifths of the heap. Its first call creates the marker file, and never returns. */
    private static void holdMostOfHeapOnce() throws IOException, InterruptedException {
        Path markerFile = Path.of(System.getProperty(MARKER_FILE_PROPERTY));
        if (!Files.exists(markerFile)) {
            leakRegions(Runtime.getRuntime().maxMemory() / 5 * 4);
            Thread.sleep(1000);
            Files.createFile(markerFile);
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    /** Leaks nine tenths of the free heap, and creates a marker file. The scan of the table {@code stuck} then never returns. */
    private static void fillWorkerHeapOnce(String table) throws IOException, InterruptedException {
        Path markerFile = Path.of(System.getProperty(MARKER_FILE_PROPERTY) + table);
        if (Files.exists(markerFile)) {
            return;
        }
        try {
            fillHeap(LEAKED_ARRAYS, WORKER_ARRAY_BYTES);
        } catch (OutOfMemoryError _) {
            for (int count = LEAKED_ARRAYS.size() / 10; count > 0; count--) {
                LEAKED_ARRAYS.removeLast();
            }
        }
        Files.createFile(markerFile);
        if (table.equals("stuck")) {
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    private static void runDefect(String schema, int arrayBytes) throws InterruptedException {
        System.err.println(DEFECT_MESSAGE_FORMAT.formatted(arrayBytes));
        Runnable allocation = () -> fillHeap(new ArrayList<>(), arrayBytes);
        switch (schema) {
            case "other_thread" ->
                CompletableFuture.runAsync(allocation, Thread::startVirtualThread)
                        .join();
            case "leak" -> fillHeap(LEAKED_ARRAYS, arrayBytes);
            case "last_array" -> failLastAllocation();
            case "last_array_of_other_thread" ->
                CompletableFuture.runAsync(AllocatingConnector::failLastAllocation, Thread::startVirtualThread)
                        .join();
            // The error ends a thread of its own, and so never reaches the job.
            case "uncaught" -> Thread.startVirtualThread(allocation).join();
            default -> allocation.run();
        }
    }

    /** Leaks up to 97% of the heap, and then requests a tenth. The allocations of the node's own threads still succeed. */
    private static void failLastAllocation() {
        Runtime runtime = Runtime.getRuntime();
        try {
            LEAKED_ARRAYS.add(new byte[(int) runtime.maxMemory()]);
        } catch (OutOfMemoryError _) {
            // The full collection has left only live objects.
            long liveBytes = runtime.totalMemory() - runtime.freeMemory();
            leakRegions(runtime.maxMemory() / 100 * 97 - liveBytes);
        }
        HEAP_FULL.countDown();
        LEAKED_ARRAYS.add(new byte[(int) (runtime.maxMemory() / 10)]);
    }

    /** Stands for valid planning that waits for a catalog. Its first call creates the marker file, and allocates once the heap is full. */
    private static void allocateInFullHeapOnce() throws IOException, InterruptedException {
        Path markerFile = Path.of(System.getProperty(MARKER_FILE_PROPERTY));
        if (!Files.exists(markerFile)) {
            Files.createFile(markerFile);
            HEAP_FULL.await();
            LEAKED_ARRAYS.add(new byte[(int) (Runtime.getRuntime().maxMemory() / 10)]);
        }
    }

    private static void leakRegions(long sizeBytes) {
        for (long count = sizeBytes / (1 << 20); count > 0; count--) {
            // With its header, an array takes one region of G1, and is tenured at once.
            LEAKED_ARRAYS.add(new byte[(1 << 20) - 64]);
        }
    }

    private static void fillHeap(List<byte[]> arrays, int arrayBytes) {
        while (arrays.size() < Integer.MAX_VALUE) {
            arrays.add(new byte[arrayBytes]);
        }
    }
}
