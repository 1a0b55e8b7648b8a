package dev.bobbin.connectors.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The payload of the change that creates the table {@code directory}.
 *
 * @param stagingDirectory hidden, and inside {@code directory}, so that whoever removes the table also removes the source of every late move
 * @param stateDirectory hidden, and beside {@code directory}, so that it outlasts the removal of the table
 * @param createsDirectory whether {@code directory} was absent when the statement began
 * @param columns with the types of the query
 */
public record Export(
        String directory,
        String stagingDirectory,
        String stateDirectory,
        boolean createsDirectory,
        List<Column> columns,
        ExportOptions options,
        boolean ignoresExisting)
        implements DirectoryChange {
    private static final String HIDDEN_PREFIX = ".bobbin-export-";

    public static Export create(
            String key,
            String schemaDirectory,
            String name,
            boolean createsDirectory,
            TableDefinition definition,
            SaveMode mode) {
        if (mode == SaveMode.REPLACE
                || definition.comment() != null
                || definition.columns().stream().anyMatch(column -> column.comment() != null || !column.nullable())) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "A files catalog does not support OR REPLACE, comments or NOT NULL");
        }
        return new Export(
                schemaDirectory + "/" + name,
                schemaDirectory + "/" + name + "/" + HIDDEN_PREFIX + key,
                schemaDirectory + "/" + getStatePrefix(name) + key,
                createsDirectory,
                definition.columns().stream().map(ColumnDefinition::toColumn).toList(),
                ExportOptions.parse(definition.properties()),
                mode == SaveMode.IGNORE);
    }

    /** Returns the names of the directories in {@code schemaDirectory}, except those in which a running export has no visible file yet. */
    public static List<String> listTableDirectories(FileStorage storage, String schemaDirectory) {
        List<String> names = storage.listDirectories(schemaDirectory);
        List<String> stateNames =
                names.stream().filter(name -> name.startsWith(HIDDEN_PREFIX)).toList();
        return names.stream()
                .filter(name -> stateNames.stream().noneMatch(state -> state.startsWith(getStatePrefix(name)))
                        || !storage.listFiles(schemaDirectory + "/" + name).isEmpty())
                .toList();
    }

    /** The hash keeps the directory's name within the file system's limit. */
    private static String getStatePrefix(String name) {
        return HIDDEN_PREFIX + Hashing.farmHashFingerprint64().hashString(name, UTF_8) + "-";
    }

    /** Returns the columns that a writer takes. It throws for a type that the format lacks. */
    public List<Column> listWrittenColumns() {
        return createFormat().listWrittenColumns();
    }

    public TableWriter openWriter(FileStorage storage, long memoryLimitBytes) {
        checkMounted();
        return new ExportWriter(storage, this, memoryLimitBytes);
    }

    @Override
    public CommitResult commit(FileStorage storage, String key, List<byte[]> files, CommitFence fence) {
        checkMounted();
        return new ExportPublisher(storage, key, this)
                .publishFiles(
                        files.stream()
                                .map(file -> RecordCodec.decode(file, StagedFile.class))
                                .toList(),
                        fence);
    }

    @Override
    public void cleanUp(FileStorage storage) {
        deleteStagedFiles(storage, Set.of());
        deleteEmptyDirectories(storage);
        storage.cleanDirectory(stateDirectory, Set.of());
    }

    /** Makes the state directory exist, which hides the table's name from {@link #listTableDirectories}. */
    void markRunning(FileStorage storage) {
        storage.createFileIfAbsent(stateDirectory + "/" + UUID.randomUUID(), new byte[0]);
    }

    /** A staged file has a hidden name of its own, since it stays beside its part if the storage denies its deletion. */
    String getStagedPrefix() {
        return stagingDirectory + "/_";
    }

    /** {@code _SUCCESS} is staged beside the staging directory, so that nothing remains to be removed when a consumer sees it. */
    String getMarkerPrefix() {
        return stagingDirectory + "-";
    }

    void deleteStagedFiles(FileStorage storage, Set<String> keptMarkers) {
        storage.deleteFiles(storage.listAllFiles(directory).keySet().stream()
                .filter(location -> location.startsWith(getMarkerPrefix()) && !keptMarkers.contains(location))
                .toList());
        storage.cleanDirectory(stagingDirectory, Set.of());
    }

    void deleteEmptyDirectories(FileStorage storage) {
        storage.deleteEmptyDirectories(createsDirectory ? directory : stagingDirectory);
    }

    ExportFormat createFormat() {
        return options.isCsv()
                ? new CsvExportFormat(columns, options)
                : new ParquetExportFormat(columns, options.codec());
    }

    /** The error is retryable, so that a task moves to another worker. */
    private void checkMounted() {
        LocalStorage.findPath(directory)
                .map(Path::getParent)
                .filter(schema -> !Files.isDirectory(schema))
                .ifPresent(schema -> {
                    throw new BobbinException(
                            ConnectorErrorCode.STORAGE_ERROR,
                            "This node does not see the directory %s. Check that it is mounted".formatted(schema));
                });
    }
}
