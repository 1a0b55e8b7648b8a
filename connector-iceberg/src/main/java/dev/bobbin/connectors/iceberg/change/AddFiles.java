package dev.bobbin.connectors.iceberg.change;

import com.google.common.collect.Maps;
import dev.bobbin.connectors.iceberg.adoption.ExternalFile;
import dev.bobbin.connectors.iceberg.deletion.RealLocations;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.writer.CopyWriter;
import dev.bobbin.connectors.iceberg.writer.FileLayout;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;

/** Adds existing files, which were validated against the schema and the partition spec with these IDs. */
public record AddFiles(
        TableIdentity table, String directory, FileLayout layout, int schemaId, int specId, List<ExternalFile> files)
        implements FileWrite {
    @Override
    public CommitDecision decideUpdate(CommitAttempt attempt) {
        TableMetadata base = table.getMetadata(attempt.metastore());
        // After a restore, the IDs can mean another schema and spec.
        if (base.currentSchemaId() != schemaId
                || base.defaultSpecId() != specId
                || !base.schema().sameSchema(layout.getSchema())
                || !base.spec().fields().equals(layout.getSpec().fields())) {
            throw CatalogChecks.createConflictError(table.name());
        }
        RealLocations realLocations = new RealLocations();
        Set<String> locations = files.stream()
                .map(file -> realLocations.resolveFile(file.entry().location()))
                .collect(Collectors.toSet());
        Map<String, String> locationsByTag = Maps.uniqueIndex(locations, CopyWriter::createSourceTag);
        attempt.reader()
                .createScanner(SnapshotDescriptor.ofCurrent(base))
                .forEachFile(Expressions.alwaysTrue(), false, task -> {
                    String location = task.file().location();
                    String duplicate = locations.contains(realLocations.resolveFile(location))
                            ? location
                            : CopyWriter.findSourceTag(location)
                                    .map(locationsByTag::get)
                                    .orElse(null);
                    if (duplicate != null) {
                        throw new BobbinException(
                                StandardErrorCode.ALREADY_EXISTS,
                                "Table '%s' already has the file %s".formatted(table.name(), duplicate));
                    }
                });
        return files.isEmpty()
                ? CommitDecision.NO_EFFECT
                : attempt.appendExternalFiles(table.name(), base, base, files);
    }
}
