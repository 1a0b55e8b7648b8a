package dev.bobbin.testing.cluster;

import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.registry.CatalogConfig;
import dev.bobbin.spi.registry.Connector;
import dev.bobbin.spi.registry.ConnectorContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Stands for a defect: the lookup of a table allocates without a reservation and without a yield point, until an allocation fails. */
public final class AllocatingConnector implements Connector {
    static final String TYPE = "allocating";

    // Arrays of 1,000 bytes take up to 200 MB a second, about the rate of a parser.
    private static final int ARRAYS_PER_PAUSE = 1000;
    private static final long PAUSE_NANOS = 5_000_000;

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
        return configs.stream().collect(Collectors.toMap(CatalogConfig::name, _ -> new AllocatingCatalog()));
    }

    private static final class AllocatingCatalog implements Catalog {
        @Override
        public List<String> listSchemas() {
            return List.of("job_thread", "other_thread");
        }

        @Override
        public List<String> listTables(String schema) {
            return List.of();
        }

        /** @param table the size of each array in bytes */
        @Override
        public Optional<Table> findTable(Session session, String schema, String table) {
            Runnable allocation = () -> fillHeap(Integer.parseInt(table));
            CompletableFuture.runAsync(
                            allocation, schema.equals("job_thread") ? Runnable::run : Thread::startVirtualThread)
                    .join();
            return Optional.empty();
        }

        @Override
        public BatchSource openSplit(TableHandle table, Split split, ScanRequest request) {
            throw new AssertionError("The catalog has no tables");
        }

        private static void fillHeap(int arrayBytes) {
            List<byte[]> arrays = new ArrayList<>();
            while (arrays.size() < Integer.MAX_VALUE) {
                arrays.add(new byte[arrayBytes]);
                if (arrays.size() % ARRAYS_PER_PAUSE == 0) {
                    LockSupport.parkNanos(PAUSE_NANOS);
                }
            }
        }
    }
}
