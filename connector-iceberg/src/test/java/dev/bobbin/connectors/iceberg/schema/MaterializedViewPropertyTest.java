package dev.bobbin.connectors.iceberg.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.spi.MaterializedView;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Pins the stored format, which tables keep across releases. */
class MaterializedViewPropertyTest {
    private static final String STORED = """
            {"key":"k1","view":{"sql":"TABLE t","catalog":"c","schema":"s","owner":"ann","gracePeriodMillis":5,"failsWhenStale":true,
             "refresh":{"startEpochMillis":7,"isRepeatable":true,"timeZone":"UTC",
              "sources":[{"kind":"TABLE","catalog":"c","schema":"s","name":"t","grantor":"ann","version":"v"}]}}}""";
    private static final MaterializedView EXPECTED = new MaterializedView(
            "TABLE t",
            "c",
            "s",
            "ann",
            5L,
            true,
            new MaterializedView.Refresh(
                    7,
                    true,
                    List.of(new MaterializedView.Source(
                            MaterializedView.SourceKind.TABLE, "c", "s", "t", "ann", "v", null, null)),
                    "UTC",
                    null,
                    null,
                    null,
                    null),
            null,
            null);

    @Test
    void parsesTheStoredFormat() {
        assertThat(MaterializedViewProperty.parseView(createTable("k1"))).isEqualTo(EXPECTED);
    }

    @Test
    void snapshotOfAnotherChangeInvalidatesTheRefresh() {
        assertThat(MaterializedViewProperty.parseView(createTable("k2"))).isEqualTo(EXPECTED.withRefresh(null));
    }

    @Test
    void renamedColumnInvalidatesTheRefresh() {
        TableMetadata renamed =
                createTable("k1").updateSchema(new Schema(Types.NestedField.optional(1, "b", Types.LongType.get())));
        assertThat(MaterializedViewProperty.parseView(renamed)).isEqualTo(EXPECTED.withRefresh(null));
    }

    private static TableMetadata createTable(String snapshotKey) {
        TableMetadata empty = TableMetadata.newTableMetadata(
                new Schema(Types.NestedField.optional(1, "a", Types.LongType.get())),
                PartitionSpec.unpartitioned(),
                "table",
                Map.of(MaterializedViewProperty.NAME, STORED));
        Snapshot snapshot =
                SnapshotParser.fromJson("""
                {"snapshot-id":1,"schema-id":0,"sequence-number":1,"timestamp-ms":%d,"manifest-list":"list.avro","summary":{"operation":"append","%s":"%s"}}""".formatted(empty.lastUpdatedMillis(), Metastore.KEY_PROPERTY, snapshotKey));
        return TableMetadata.buildFrom(empty)
                .setBranchSnapshot(snapshot, "main")
                .build();
    }
}
