package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.spi.write.ClientKey;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class ClientCommitsTest {
    @Test
    void keyWithoutContextDigestMatchesItsStatement() {
        ClientCommits commits = new ClientCommits(TableMetadata.newTableMetadata(
                new Schema(),
                PartitionSpec.unpartitioned(),
                "file:/table",
                Map.of("bobbin.client-key.load", "1000,7,insert")));

        assertThat(commits.findRowCount(new ClientKey("load", "insert", "context")))
                .contains(7L);
        assertThatThrownBy(() -> commits.findRowCount(new ClientKey("load", "delete", "context")))
                .hasMessageContaining("idempotency_key");
    }

    @Test
    void aJumpOfTheClockExpiresNoKey() {
        TableMetadata table =
                TableMetadata.newTableMetadata(new Schema(), PartitionSpec.unpartitioned(), "file:/table", Map.of());
        ClientKey first = new ClientKey("load", "insert", "context");
        table = new ClientCommits(table).addCommit(first, 7, 0);
        for (int day = 100; day < 109; day++) {
            assertThat(new ClientCommits(table).findRowCount(first)).contains(7L);
            table = new ClientCommits(table)
                    .addCommit(new ClientKey("load" + day, "insert", "context"), 1, TimeUnit.DAYS.toMillis(day));
        }
        assertThat(new ClientCommits(table).findRowCount(first)).isEmpty();
    }
}
