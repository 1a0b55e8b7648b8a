package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.spi.write.ClientKey;
import java.util.Map;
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
}
