package dev.bobbin.connectors.files.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.filesystem.S3Storage;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableWriter;
import dev.bobbin.testing.objectstore.SlowObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** A commit is paused before each of its storage calls in turn, and continues after its statement has ended. */
@ParameterizedClass
@CsvSource({"false, 0", "false, 2", "true, 0", "true, 2"})
class ExportPauseTest {
    private static final CommitFence LEADER = () -> {};

    @Parameter(0)
    boolean usesObjectStore;

    @Parameter(1)
    int rowCount;

    @TempDir
    Path root;

    @AutoClose
    SlowObjectStore store;

    private FileStorage storage;
    private String schemaDirectory;
    private int keyCount;

    private record Statement(String key, Export export, List<byte[]> files) {
        CommitResult commit(FileStorage storage, CommitFence fence) {
            return export.commit(storage, key, files, fence);
        }
    }

    @BeforeEach
    void createStorage() throws IOException {
        System.setProperty("aws.accessKeyId", "test");
        System.setProperty("aws.secretAccessKey", "test");
        Path bucket = Files.createDirectory(root.resolve("bucket"));
        store = new SlowObjectStore(root, 0, Duration.ZERO, 0);
        storage = usesObjectStore
                ? new S3Storage(new S3Storage.Settings(null, store.getEndpoint(), Duration.ZERO))
                : new LocalStorage();
        schemaDirectory = usesObjectStore ? "s3://bucket" : bucket.toString();
    }

    @Test
    void aConsumedExportNeverReappears() {
        runWithEachPause(
                statement -> {
                    boolean wasConsumed = consumeIfPublished(statement);
                    assertThat(statement.commit(storage, LEADER)).isEqualTo(new CommitResult.Committed(rowCount));
                    assertThat(consumeIfPublished(statement)).isNotEqualTo(wasConsumed);
                },
                statement -> assertThat(listNames(statement)).isEmpty());
    }

    @Test
    void anAbandonedExportNeverReappears() {
        runWithEachPause(
                this::removeDirectory,
                statement -> assertThat(listNames(statement)).isEmpty());
    }

    @Test
    void aLaterExportHasOnlyItsOwnFiles() {
        runWithEachPause(
                statement -> {
                    assertThat(statement.commit(storage, LEADER)).isEqualTo(new CommitResult.Committed(rowCount));
                    statement.export().cleanUp(storage);
                    removeDirectory(statement);
                    Statement later = writeRows("t" + keyCount, "PARQUET", 1);
                    assertThat(later.commit(storage, LEADER)).isEqualTo(new CommitResult.Committed(1));
                },
                statement -> assertThat(listNames(statement))
                        .containsExactly("_SUCCESS", "_bobbin_export", "part-00000-%032x.parquet".formatted(keyCount)));
    }

    @Test
    void aRemovalJustBeforeTheClaimEndsTheExport() {
        Statement statement = writeRows("t", "CSV", 2);
        AtomicInteger fenceCount = new AtomicInteger();
        assertThatThrownBy(() -> statement.commit(storage, () -> {
                    if (fenceCount.incrementAndGet() == 1) {
                        removeDirectory(statement);
                    }
                }))
                .isInstanceOf(BobbinException.class);

        assertThat(statement.commit(storage, LEADER)).isInstanceOf(CommitResult.Rejected.class);
        assertThat(listNames(statement)).isEmpty();
    }

    @Test
    void aRunningExportIsNotListed() {
        Statement statement = writeRows("t", "CSV", rowCount);
        assertThat(Export.listTableDirectories(storage, schemaDirectory)).doesNotContain("t");
        var _ = statement.commit(storage, LEADER);
        assertThat(Export.listTableDirectories(storage, schemaDirectory)).contains("t");
    }

    @Test
    void aDirectoryWithOnlyMarkersIsNoExistingTable() {
        Statement statement = writeRows("t", "CSV", rowCount);
        storage.createFileIfAbsent(schemaDirectory + "/t/_SUCCESS", new byte[0]);
        assertThat(statement.commit(storage, LEADER)).isInstanceOf(CommitResult.Rejected.class);
    }

    /** An object store then keeps the staged files, and some readers skip hidden files, but not hidden directories. */
    @Test
    void withoutTheRightToDeleteOnlyThePartsHaveVisibleNames() {
        Statement statement = writeRows("t", "CSV", rowCount);
        FileStorage restricted = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
            if (Set.of("deleteFiles", "cleanDirectory").contains(method.getName())) {
                throw FileStorage.createError("remove", "file", new AccessDeniedException("file"));
            }
            try {
                return method.invoke(storage, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });

        assertThat(statement.commit(restricted, LEADER)).isEqualTo(new CommitResult.Committed(rowCount));

        assertThat(storage.listAllFiles(statement.export().directory()).keySet())
                .map(location -> location.substring(location.lastIndexOf('/') + 1))
                .filteredOn(name -> !FileStorage.isHidden(name))
                .hasSize(Math.max(rowCount, 1))
                .allMatch(name -> name.startsWith("part-"));
    }

    /** Runs {@code duringPause} before one storage call, after which the fence fails, and {@code check} when the commit has returned. */
    private void runWithEachPause(Consumer<Statement> duringPause, Consumer<Statement> check) {
        for (int callNumber = 1; ; callNumber++) {
            Statement statement = writeRows("t" + (keyCount + 1), "CSV", rowCount);
            AtomicInteger remainingCallCount = new AtomicInteger(callNumber);
            FileStorage pausing = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
                synchronized (remainingCallCount) {
                    if (remainingCallCount.decrementAndGet() == 0) {
                        duringPause.accept(statement);
                    }
                    try {
                        return method.invoke(storage, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }
            });
            try {
                var _ = statement.commit(pausing, () -> {
                    if (remainingCallCount.get() <= 0) {
                        throw new CancellationException();
                    }
                });
            } catch (BobbinException | CancellationException e) {
                assertThat(remainingCallCount.get()).as(e.toString()).isNotPositive();
            }
            if (remainingCallCount.get() > 0) {
                assertThat(callNumber).isGreaterThan(10);
                return;
            }
            check.accept(statement);
        }
    }

    private Statement writeRows(String name, String format, int count) {
        String key = "%032x".formatted(++keyCount);
        TableDefinition definition = new TableDefinition(
                TableDefinition.ofColumns(List.of(new Column("id", VarcharType.VARCHAR)))
                        .columns(),
                null,
                new TreeMap<>(Map.of("format", Value.of(format))));
        Export export = Export.create(key, schemaDirectory, name, true, definition, SaveMode.IGNORE);
        List<byte[]> files = new ArrayList<>();
        for (long id = 0; id < count; id++) {
            TableWriter writer = export.openWriter(storage, 64 << 20);
            writer.append(new Batch(1, Vector.of(VarcharType.VARCHAR, List.of(Value.of("row " + id)))));
            files.add(Iterables.getOnlyElement(writer.finish()));
        }
        return new Statement(key, export, files);
    }

    private boolean consumeIfPublished(Statement statement) {
        List<String> names = listNames(statement);
        if (!names.contains("_SUCCESS")) {
            return false;
        }
        assertThat(names).contains("_schema.json").hasSize(3 + Math.max(rowCount, 1));
        removeDirectory(statement);
        return true;
    }

    private void removeDirectory(Statement statement) {
        storage.cleanDirectory(statement.export().directory(), Set.of());
    }

    private List<String> listNames(Statement statement) {
        String directory = statement.export().directory();
        return storage.listFiles(directory, name -> !name.startsWith(".")).stream()
                .map(file -> file.location().substring(directory.length() + 1))
                .toList();
    }
}
