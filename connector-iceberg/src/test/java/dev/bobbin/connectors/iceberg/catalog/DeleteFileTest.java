package dev.bobbin.connectors.iceberg.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.memory.SavedRows;
import dev.bobbin.spi.split.SplitPacks;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that another engine has deleted stay deleted. */
class DeleteFileTest extends SharedTableFixture {
    @Test
    void appliesEqualityDeletesToUuidsOfBothSigns() throws IOException {
        table.updateSchema().addColumn("key", Types.UUIDType.get()).commit();
        Path rows = writeFile(
                "FROM (VALUES (0, '%s'::UUID), (1, '%s'::UUID), (2, '%s'::UUID)) v(id, key)"
                        .formatted(createKey("10"), createKey("50"), createKey("f0")),
                "{id: 1, key: 3}");
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(rows.toString())
                        .withFileSizeInBytes(Files.size(rows))
                        .withMetrics(describeKeys(3, "10", "f0"))
                        .build())
                .commit();
        Path keys = writeFile("SELECT '%s'::UUID AS key".formatted(createKey("50")), "{key: 3}");
        table.newRowDelta()
                .addDeletes(describeDeletes(keys)
                        .ofEqualityDeletes(3)
                        .withMetrics(describeKeys(1, "50", "50"))
                        .build())
                .commit();
        assertThat(readIds(getTable())).containsExactly(0L, 2L);

        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareOptimize("t"));
        assertThat(readIds(getTable())).containsExactly(0L, 2L);
    }

    @Test
    void summarizesUuidsInUnsignedOrder() {
        table.updateSchema()
                .deleteColumn("id")
                .deleteColumn("Name")
                .addColumn("key", Types.UUIDType.get())
                .commit();
        Lakehouse lake = getLakehouse();
        List<Value> keys = List.of(
                new Value.BytesValue(UUIDUtil.convert(createKey("10"))),
                new Value.BytesValue(UUIDUtil.convert(createKey("f0"))));
        keys.forEach(key -> lake.execute(lake.prepareInsert("t", List.of(List.of(key)))));
        Value range = new Value.RowValue(List.of(keys.getFirst(), keys.getLast(), Value.of(0), Value.NULL));
        Table partitions = lake.getTable("t$partitions");
        ScanRequest request = ScanRequest.ofColumns(Scans.getColumns(partitions, "data"));
        assertThat(Scans.readRows(SavedRows.openSplit(
                        partitions
                                .listSplits(request.columns(), Expression.TRUE)
                                .getFirst(),
                        request)))
                .containsExactly(List.of(new Value.RowValue(List.of(range))));
    }

    /** A task opens up to 48 splits ahead, and the keys of each can take an eighth of the heap. */
    @Test
    void openingASplitLoadsNoEqualityDeletes() throws IOException {
        append(ROWS.formatted(0, 20), FIELD_IDS, "");
        addEqualityDeletes("SELECT i::int AS id FROM range(1, 200000) t(i)", "{id: 1}", 1, "");
        Table loaded = getTable();
        ScanRequest request = ScanRequest.ofColumns(Scans.getColumns(loaded, "id"));
        Split split = SplitPacks.unpackSplits(loaded.listSplits(request.columns(), Expression.TRUE))
                .getFirst();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        BatchSource scan = catalog.openSplit(loaded.getHandle(), split, request);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(12 << 20);
        assertThat(Scans.readRows(scan)).containsExactly(List.of(Value.of(0)));
    }

    @Test
    void appliesMoreEqualityDeleteFilesThanASplitCarries() throws IOException {
        append(ROWS.formatted(0, 20), FIELD_IDS, "");
        for (int id = 0; id < 12; id++) {
            addEqualityDeletes("SELECT %d AS id".formatted(id), "{id: 1}", 1, "");
        }
        append(ROWS.formatted(5, 7), FIELD_IDS, "");
        addEqualityDeletes("SELECT 'n5' AS name", "{name: 2}", 2, "");
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(6L, 12L, 13L, 14L, 16L, 17L, 18L, 19L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsDeletesOfAPartitionWhoseColumnWasDropped(boolean isNameReused) throws IOException {
        dropPartitionColumn();
        if (isNameReused) {
            table.updateSchema().addColumn("Name", Types.IntegerType.get()).commit();
        }
        int schemaId = table.schema().schemaId();
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareInsert(
                "t", List.of(isNameReused ? List.of(Value.of(20), Value.NULL) : List.of(Value.of(20)))));
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 2L, 3L, 10L, 20L);
        lake.execute(lake.prepareRowDelete("t", Expression.TRUE, List.of(List.of(2, 10))));
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 3L, 20L);
        lake.execute(lake.prepareOptimize("t"));
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 3L, 20L);

        table.refresh();
        assertThat(table.currentSnapshot().summary()).containsEntry("total-delete-files", "0");
        assertThat(table.currentSnapshot().schemaId()).isEqualTo(schemaId);
        assertThat(table.schema().columns()).hasSize(isNameReused ? 2 : 1);
    }

    @Test
    void keepsDeletesOfAPartitionWhoseSchemasHaveExpired() throws IOException {
        dropPartitionColumn();
        table.newFastAppend().commit();
        table.expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredMetadata(true)
                .cleanExpiredFiles(false)
                .commit();
        assertThat(table.schemas()).hasSize(1);
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 2L, 3L, 10L);
        Lakehouse lake = getLakehouse();
        lake.execute(lake.prepareInsert("t", List.of(List.of(Value.of(20)))));
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 2L, 3L, 10L, 20L);
    }

    @Test
    void expiryDoesNotRestoreADroppedPartitionColumn() throws IOException {
        dropPartitionColumn();
        Lakehouse lake = getLakehouse();
        lake.execute(Lakehouse.Write.of(
                lake.catalog().beginExpireSnapshots(Lakehouse.createKey(), "s", "t", Long.MAX_VALUE, 1)));

        table.refresh();
        assertThat(table.snapshots()).hasSize(1);
        assertThat(Scans.describeColumns(getTable())).isEqualTo("id integer");
        assertThat(readIds(getTable())).containsExactlyInAnyOrder(0L, 2L, 3L, 10L);
    }

    /** Leaves the IDs 0, 2, 3 and 10. Every later append merges manifests. */
    private void dropPartitionColumn() throws IOException {
        table.updateSpec().addField("Name").commit();
        append("SELECT i::INTEGER AS id FROM range(4) r(i)", "{id: 1}", "Name=a");
        append("SELECT 10 AS id", "{id: 1}", "Name=b");
        addEqualityDeletes("SELECT 1 AS id", "{id: 1}", 1, "Name=a");
        table.updateSpec().removeField("Name").commit();
        table.updateSchema().deleteColumn("Name").commit();
        table.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
    }

    private void addEqualityDeletes(String query, String fieldIds, int fieldId, String partitionPath)
            throws IOException {
        Path keys = writeFile(query, fieldIds);
        table.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(table.spec())
                        .withPath(keys.toString())
                        .withFileSizeInBytes(Files.size(keys))
                        .withPartitionPath(partitionPath)
                        .ofEqualityDeletes(fieldId)
                        .withRecordCount(1)
                        .build())
                .commit();
    }

    private static UUID createKey(String firstByte) {
        return UUID.fromString(firstByte + "000000-0000-4000-8000-000000000000");
    }

    private static Metrics describeKeys(long rowCount, String lowerByte, String upperByte) {
        return new Metrics(
                rowCount,
                null,
                Map.of(3, rowCount),
                Map.of(3, 0L),
                null,
                Map.of(3, UUIDUtil.convertToByteBuffer(createKey(lowerByte))),
                Map.of(3, UUIDUtil.convertToByteBuffer(createKey(upperByte))));
    }
}
