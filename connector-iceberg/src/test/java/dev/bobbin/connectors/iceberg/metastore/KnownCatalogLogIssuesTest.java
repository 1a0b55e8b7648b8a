package dev.bobbin.connectors.iceberg.metastore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.metastore.PointerStore.AddSchema;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Entry;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Kind;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.Pointer;
import dev.bobbin.connectors.iceberg.metastore.PointerStore.SwapPointer;
import dev.bobbin.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of a catalog log that two clusters share. */
class KnownCatalogLogIssuesTest {
    private static final ChangeOutcome OUTCOME = ChangeOutcome.ofRows(1, null);
    private static final int TABLE_COUNT = 30;

    /** The second store creates a table as soon as the first has dropped one. */
    @Test
    @ExpectedFailure(value = "drop-schema-cascade-not-atomic", isIntermittent = true)
    void dropOfASchemaIsAtomicDespiteACreationByAnotherCluster(@TempDir Path warehouse) {
        PointerStore first = new DirectoryPointerStore(warehouse);
        PointerStore second = new DirectoryPointerStore(warehouse);
        var _ = second.apply("schema", OUTCOME, new AddSchema("s"));
        List<Entry> removals = new ArrayList<>();
        for (int index = 0; index < TABLE_COUNT; index++) {
            removals.add(new Entry("drop" + index, OUTCOME, new SwapPointer(createTable(second, "t" + index), null)));
        }

        CompletableFuture<Boolean> drop = CompletableFuture.supplyAsync(
                () -> first.removeSchema(
                        "drop",
                        OUTCOME,
                        "s",
                        pointers -> pointers.contains(createPointer("new")) ? Optional.empty() : Optional.of(removals)),
                Thread.ofPlatform()::start);
        while (!drop.isDone() && second.listPointers("s").size() == TABLE_COUNT) {
            Thread.onSpinWait();
        }
        var _ = createTable(second, "new");

        int expectedTableCount = drop.join() ? 0 : TABLE_COUNT + 1;
        assertThat(second.listPointers("s")).hasSize(expectedTableCount);
    }

    private static Pointer createTable(PointerStore store, String name) {
        Pointer pointer = createPointer(name);
        var _ = store.apply(name, OUTCOME, new SwapPointer(null, pointer));
        return pointer;
    }

    private static Pointer createPointer(String name) {
        return new Pointer(new QualifiedName("s", name), Kind.TABLE, "/" + name);
    }
}
