package dev.bobbin.testing.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.gateway.api.PendingCancellations;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.history.QueryReport;
import dev.bobbin.gateway.queue.DeferredFailures;
import dev.bobbin.gateway.queue.QueueOutcome;
import dev.bobbin.gateway.queue.QueuedQuery;
import dev.bobbin.gateway.routing.RoutingRules;
import dev.bobbin.gateway.routing.Settings;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.transfer.MovableRead;
import dev.bobbin.gateway.transfer.Transfer;
import dev.bobbin.http.protocol.QuerySummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Compares the records that a gateway stores with the description of their current version. These formats outlast an upgrade,
 * so a change needs a new version with its own description, and a migration of the stored values.
 */
class GatewayFormatTest {
    private static void assertDescribedBy(String fileName, Class<?>... roots) throws IOException {
        assertThat(RecordSchemas.describeRecords(roots).distinct())
                .as("A stored record differs from %s: add a migration and raise the version", fileName)
                .containsExactlyInAnyOrderElementsOf(
                        Files.readAllLines(Path.of("src/test/resources/formats", fileName)));
    }

    @Test
    void theJsonColumnsMatchTheSchemaVersion() throws IOException {
        assertDescribedBy(
                "gateway-store-v%d.txt".formatted(Database.SCHEMA_VERSION),
                ClusterDefinition.class,
                RoutingRules.class,
                QuerySummary.class,
                QueuedQuery.class,
                QueueOutcome.class,
                MovableRead.class,
                Transfer.class,
                QueryReport.class);
    }

    @Test
    void theCopyOfTheSettingsMatchesItsVersion() throws IOException {
        assertDescribedBy("gateway-settings-v%d.txt".formatted(Settings.FILE_VERSION), Settings.class);
    }

    @Test
    void theCopiesOfTheCancellationsMatchTheirVersion() throws IOException {
        assertDescribedBy("gateway-cancellations-v1.txt", PendingCancellations.class, DeferredFailures.class);
    }

    @Test
    void theManualStatesTheVersions() throws IOException {
        assertThat(Files.readString(Path.of("../docs/operations.md")))
                .contains(
                        "| Gateway store | %d |".formatted(Database.SCHEMA_VERSION),
                        "settings-v%d.json".formatted(Settings.FILE_VERSION),
                        PendingCancellations.FILE_NAME,
                        DeferredFailures.FILE_NAME);
    }
}
