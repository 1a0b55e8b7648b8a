package dev.bobbin.benchmark.promise.deployment;

import com.google.common.base.Preconditions;
import dev.bobbin.benchmark.promise.load.DroppedBatches;
import dev.bobbin.benchmark.promise.load.ExportTables;
import dev.bobbin.cli.local.LocalNode;
import dev.bobbin.cli.warehouse.ClaimWarehouseCommand;
import dev.bobbin.testing.objectstore.SlowObjectStore;
import dev.bobbin.testing.objectstore.StoreFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;

/** An S3 server for the catalogs of exports and dropped tables. It throttles, fails, resets or truncates some requests at all times. */
public final class FaultyObjectStore implements AutoCloseable {
    private static final double FAILURE_RATE = 0.03;
    private static final double STALL_RATE = 0.001;

    private final Path stateDirectory;
    private final SlowObjectStore store;
    private final long seed;

    public FaultyObjectStore(Path stateDirectory, Path directory, long seed) throws IOException {
        this.stateDirectory = stateDirectory;
        this.seed = seed;
        Files.createDirectories(directory.resolve(ExportTables.CATALOG));
        Files.createDirectories(directory.resolve(DroppedBatches.CATALOG));
        store = new SlowObjectStore(directory, 0, Duration.ZERO, 0);
        setFailureRate(FAILURE_RATE);
    }

    public List<String> createCatalogOptions() {
        return Stream.of(
                        ExportTables.CATALOG + ".type=files",
                        ExportTables.CATALOG + ".writable=true",
                        ExportTables.CATALOG + ".location=s3://" + ExportTables.CATALOG,
                        ExportTables.CATALOG + ".s3.endpoint=" + store.getEndpoint(),
                        DroppedBatches.CATALOG + ".type=iceberg-jdbc",
                        DroppedBatches.CATALOG + ".uri=jdbc:sqlite:" + stateDirectory.resolve("warehouse/lake.db"),
                        DroppedBatches.CATALOG + ".location=s3://" + DroppedBatches.CATALOG + "/warehouse",
                        DroppedBatches.CATALOG + ".s3.endpoint=" + store.getEndpoint())
                .map(property -> "--set=catalog." + property)
                .toList();
    }

    /** Lets the coordinator's cluster delete garbage. {@code bobbin up} claims only local directories. */
    static void claimWarehouse(LocalNode coordinator) {
        int exitCode = new CommandLine(new ClaimWarehouseCommand())
                .execute(
                        "--join",
                        "--config=" + coordinator.directory().resolve("node.properties"),
                        DroppedBatches.CATALOG);
        Preconditions.checkState(exitCode == 0, "warehouse claim for %s exited with %s", coordinator.id(), exitCode);
    }

    /** Fails every request during {@code outage}, half of them after they have taken effect. */
    void failRequests(Duration outage) throws InterruptedException {
        setFailureRate(1);
        try {
            Thread.sleep(outage);
        } finally {
            setFailureRate(FAILURE_RATE);
        }
    }

    @Override
    public void close() throws IOException {
        store.close();
    }

    private void setFailureRate(double failureRate) {
        store.setFaultSelector(StoreFault.createRandomSelector(failureRate, STALL_RATE, seed));
    }
}
