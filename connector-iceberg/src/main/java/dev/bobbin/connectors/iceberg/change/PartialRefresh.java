package dev.bobbin.connectors.iceberg.change;

import static java.util.Objects.requireNonNull;

import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.metastore.ChangeOutcome;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.schema.PartitionFields;
import dev.bobbin.connectors.iceberg.writer.WrittenFile;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.PartitionValues;
import dev.bobbin.spi.write.RefreshScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;

/** Commits a refresh that keeps some of the files of a materialized view. Its row count is that of the whole view. */
record PartialRefresh(QualifiedName name, TableMetadata base, CommitAttempt attempt) {
    /** @param refreshed {@link #base} with the properties of the refresh */
    CommitDecision decideUpdate(TableMetadata refreshed, PartitionSpec spec, RefreshScope scope) {
        StagedTable staged = new StagedTable(name, refreshed, attempt.newFiles());
        OverwriteFiles overwrite = staged.getTable().newOverwrite();
        attempt.files().forEach(file -> overwrite.addFile(file.toDataFile(spec)));
        Map<Integer, Predicate<DataFile>> matchersBySpecId = new HashMap<>();
        AtomicLong rowCount = new AtomicLong(WrittenFile.countChangedRows(attempt.files()));
        List<PartitionValues> replaced = scope.replacedPartitions();
        attempt.reader()
                .createScanner(SnapshotDescriptor.ofCurrent(base))
                .forEachFile(Expressions.alwaysTrue(), false, task -> {
                    if (replaced != null
                            && matchersBySpecId
                                    .computeIfAbsent(task.spec().specId(), id -> createMatcher(id, replaced))
                                    .test(task.file())) {
                        overwrite.deleteFile(task.file());
                    } else {
                        rowCount.addAndGet(task.file().recordCount());
                    }
                });
        ChangeOutcome outcome = ChangeOutcome.ofRows(rowCount.get(), WrittenFile.computeDigest(attempt.files()));
        CommitDecision decision = staged.addSnapshot(overwrite, base, attempt.key(), outcome);
        // A view cannot be optimized, so nothing else would erase the bounds of the replaced files.
        return new RemovedEntries(staged.current(), attempt.newFiles())
                .prepareRewrite(staged.getTable())
                .map(rewrite -> staged.addSnapshot(rewrite, base, attempt.key(), outcome))
                .orElse(decision);
    }

    private Predicate<DataFile> createMatcher(int specId, List<PartitionValues> replaced) {
        List<Expression> keys =
                PartitionFields.toExpressions(requireNonNull(base.specsById().get(specId)));
        Predicate<DataFile> matcher = _ -> true;
        for (PartitionValues partitions : replaced) {
            int index = keys.indexOf(partitions.key());
            if (index < 0) {
                // Another engine has compacted the view into another partitioning meanwhile.
                throw CatalogChecks.createConflictError(name);
            }
            Set<Value> values = Set.copyOf(partitions.values());
            matcher = matcher.and(file -> values.contains(IcebergTypes.toValue(
                    partitions.key().type(), file.partition().get(index, Object.class))));
        }
        return matcher;
    }
}
