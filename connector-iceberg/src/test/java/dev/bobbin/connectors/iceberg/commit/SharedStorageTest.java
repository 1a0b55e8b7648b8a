package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritePlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that do not see each other's files. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc", "iceberg-rest"})
class SharedStorageTest extends CatalogFixture {
    private static final CommitFence FIRST_CALL = new CommitFence() {
        @Override
        public void checkLeadership() {}

        @Override
        public boolean mayHavePassed() {
            return false;
        }
    };

    SharedStorageTest(String type) {
        super(type);
    }

    @BeforeEach
    void createWarehouse() throws IOException {
        Lakehouse.createWarehouse(properties);
        first = Lakehouse.connect(properties);
        second = Lakehouse.connect(properties);
    }

    @Test
    void aWorkerWithoutTheMountFailsRetryablyAndWritesNothing() throws IOException {
        List<WritePlan> plans = List.of(
                first.catalog().beginInsert(Lakehouse.createKey(), "s", "t", null),
                first.catalog()
                        .beginCreateTable(Lakehouse.createKey(), "s", "u", DEFINITION, SaveMode.FAIL, List.of()));
        Files.move(warehouse, root.resolve("unmounted"));
        Files.createDirectory(warehouse);

        for (WritePlan plan : plans) {
            Throwable error = catchThrowable(() -> second.writeRows(plan, createRows(4, 8)));
            assertThat(error).hasMessageContaining("This node does not see");
            assertThat(Failure.from(error).retryable()).isTrue();
        }
        assertThat(warehouse).isEmptyDirectory();
    }

    @Test
    void aSuccessorWithoutTheMountCommitsNothing() throws IOException {
        Write create = first.prepareCreate("u", DEFINITION, SaveMode.FAIL, createRows(0, 4));
        Path unmounted = Files.move(warehouse, root.resolve("unmounted"));
        Files.createDirectory(warehouse);
        assertRejected(() -> second.commit(create, Lakehouse.LEADER), ConnectorErrorCode.STORAGE_ERROR);
        Files.delete(warehouse);
        Files.move(unmounted, warehouse);

        second.execute(create);
        assertRows("u", 0, 4);
    }

    @Test
    void rejectsAFileThatTheCoordinatorDoesNotSeeWhole() throws IOException {
        Write insert = first.prepareInsert("t", createRows(4, 8));
        Path file = Path.of(
                RecordCodec.decode(insert.files().getLast(), WrittenFile.class).location());
        Files.writeString(file, "PAR1");
        assertRejection(insert, ConnectorErrorCode.FILE_CHANGED);
        Files.delete(file);
        assertRejection(insert, ConnectorErrorCode.FILE_MISSING);
        if (server == null) {
            assertRejection(
                    first.catalog().commit(insert.handle(), insert.files(), Lakehouse.LEADER),
                    StandardErrorCode.TRANSACTION_CONFLICT);
            assertRejectionStopsADelayedCommit();
        }

        assertThat(first.commit(first.prepareInsert("t", createRows(4, 6)), FIRST_CALL))
                .isEqualTo(new CommitResult.Committed(2));
        assertRows("t", 0, 6);
    }

    @Test
    void namesTheDropThatDeletedAWritesFiles() {
        Write insert = first.prepareInsert("t", createRows(4, 8));
        second.execute(second.prepareDrop("t"));

        assertRejection(insert, StandardErrorCode.TABLE_NOT_FOUND);
    }

    /** A restore removes a file while a deposed leader is paused after its permit. */
    private void assertRejectionStopsADelayedCommit() {
        Write insert = first.prepareInsert("t", createRows(4, 8));
        String location =
                RecordCodec.decode(insert.files().getLast(), WrittenFile.class).location();

        CommitResult delayed = first.commit(insert, pauseOnce(() -> {
            assertThat(Path.of(location).toFile().delete()).isTrue();
            assertRejection(second.commit(insert, Lakehouse.LEADER), StandardErrorCode.TRANSACTION_CONFLICT);
        }));

        assertRejection(delayed, StandardErrorCode.TRANSACTION_CONFLICT);
    }

    private void assertRejection(Write write, ErrorCode expected) {
        assertRejection(first.commit(write, FIRST_CALL), expected);
    }

    private static void assertRejection(CommitResult result, ErrorCode expected) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CommitResult.Rejected.class,
                        rejected ->
                                assertThat(rejected.cause().getFailure().name()).isEqualTo(expected.name()));
    }
}
