package dev.bobbin.connectors.files;

import dev.bobbin.connectors.files.export.DirectoryChange;
import dev.bobbin.connectors.files.export.Export;
import dev.bobbin.connectors.files.export.ExportOptions;
import dev.bobbin.connectors.files.export.NewSchemaDirectory;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.table.TransactionalFormats;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableProperty;
import dev.bobbin.spi.write.TableWriter;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.spi.write.WritePlan;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds CREATE SCHEMA and CREATE TABLE, which create directories. No statement changes or deletes a published file. */
final class WritableFilesCatalog extends FilesCatalog implements WritableCatalog {
    /** Such a name is one visible directory. */
    private static final Pattern NEW_NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,199}");

    private final String name;

    WritableFilesCatalog(
            String name,
            FileStorage storage,
            String root,
            FooterCache footers,
            MountChecks mountChecks,
            LargeTableSettings settings) {
        super(name, storage, root, footers, mountChecks, true, settings);
        this.name = name;
    }

    @Override
    public List<TableProperty> listTableProperties() {
        return ExportOptions.DECLARATIONS;
    }

    @Override
    public ChangeHandle beginCreateSchema(String key, String schema, SaveMode mode, @Nullable String location) {
        if (location != null) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED, "The name of a schema in a files catalog decides its location");
        }
        return createHandle(
                key, schema, new NewSchemaDirectory(root + "/" + checkNewName(schema), mode == SaveMode.IGNORE));
    }

    @Override
    public WritePlan beginCreateTable(
            String key,
            String schema,
            String table,
            TableDefinition definition,
            SaveMode mode,
            Collection<Table> sources) {
        String parent = root + "/"
                + findSchemaDirectory(schema)
                        .orElseThrow(() -> new BobbinException(
                                StandardErrorCode.SCHEMA_NOT_FOUND, "Schema '%s' does not exist".formatted(schema)));
        Optional<String> existing = findTableDirectory(parent, table);
        Export export = Export.create(
                key, parent, existing.orElseGet(() -> checkNewName(table)), existing.isEmpty(), definition, mode);
        return new WritePlan(
                createHandle(key, schema + "." + table, export),
                TableDefinition.ofColumns(export.listWrittenColumns()).columns(),
                List.of(),
                List.of());
    }

    @Override
    public TableWriter openWriter(ChangeHandle change, long memoryLimitBytes) {
        return ((Export) decodeChange(change)).openWriter(storage, memoryLimitBytes);
    }

    @Override
    public CommitResult commit(ChangeHandle change, List<byte[]> files, CommitFence fence) {
        return decodeChange(change).commit(storage, change.idempotencyKey(), files, fence);
    }

    @Override
    public void cleanUp(ChangeHandle change, List<byte[]> keptFiles, boolean committed) {
        decodeChange(change).cleanUp(storage);
    }

    private ChangeHandle createHandle(String key, String target, DirectoryChange change) {
        return new ChangeHandle(name, name + "." + target, key, RecordCodec.encodePlan(new Payload(change)));
    }

    record Payload(DirectoryChange change) {}

    private static DirectoryChange decodeChange(ChangeHandle change) {
        return RecordCodec.decodePlan(change.payload(), Payload.class).change();
    }

    private static String checkNewName(String newName) {
        if (!NEW_NAME.matcher(newName).matches() || TransactionalFormats.isMarker(newName)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The name '%s' must match %s, and must not be that of a table format's file"
                            .formatted(newName, NEW_NAME));
        }
        return newName;
    }
}
