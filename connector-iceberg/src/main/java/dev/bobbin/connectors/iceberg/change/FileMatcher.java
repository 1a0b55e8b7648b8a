package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.scan.FileBounds;
import dev.bobbin.connectors.iceberg.scan.IcebergFilters;
import dev.bobbin.connectors.iceberg.scan.ManifestScanner;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.spi.HiddenColumns;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.scan.PartitionPruner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.StrictMetricsEvaluator;

/** Evaluates a filter for whole data files, by their partition values and column bounds. */
final class FileMatcher {
    /** @param strictEvaluators by spec ID; they accept the files in which the conjunct is always true */
    private record Conjunct(
            PartitionPruner pruner,
            org.apache.iceberg.expressions.Expression strict,
            Map<Integer, Predicate<FileScanTask>> strictEvaluators) {}

    private static final int FILES_PER_BATCH = 1024;

    private final SnapshotDescriptor snapshot;
    private final RowFilter filter;
    private final SplitReader reader;
    private final boolean readsFiles;
    private final ManifestScanner scanner;
    private final IcebergFilters filters;
    private final List<Conjunct> conjuncts;
    private final Map<String, Value> modificationTimes = new ConcurrentHashMap<>();

    /** @param readsFiles whether to read a file's footer if its manifest's metrics are unreliable, and the rows of an imported file */
    FileMatcher(SnapshotDescriptor snapshot, RowFilter filter, SplitReader reader, boolean readsFiles) {
        this.readsFiles = readsFiles;
        this.snapshot = snapshot;
        this.filter = filter;
        this.reader = reader;
        scanner = reader.createScanner(snapshot);
        filters = filter.createTranslator(snapshot.getSchema());
        conjuncts = Expressions.splitConjuncts(filter.predicate()).stream()
                .map(conjunct -> new Conjunct(
                        new PartitionPruner(conjunct, filter.session()),
                        filters.translateStrictly(conjunct),
                        new HashMap<>()))
                .toList();
    }

    /** Passes each file that may have a matching row to {@code consumer}. */
    void forEachCandidate(Consumer<FileScanTask> consumer) {
        org.apache.iceberg.expressions.Expression inclusive = filters.translateFilter(filter.predicate());
        forEachFile(inclusive, task -> {
            IntFunction<Optional<Value>> constants = getConstants(task);
            if (conjuncts.stream().allMatch(conjunct -> conjunct.pruner().mayMatch(constants))
                    && mayMatchMetrics(task, inclusive)) {
                consumer.accept(task);
            }
        });
    }

    /** If the filter needs the files' modification times, it first requests them in parallel. */
    private void forEachFile(org.apache.iceberg.expressions.Expression inclusive, Consumer<FileScanTask> consumer) {
        boolean needsTimes = Expressions.getReferencedColumns(filter.predicate()).stream()
                .mapToObj(filter.columns()::get)
                .anyMatch(HiddenColumns.FILE_MODIFIED_TIME::equals);
        List<FileScanTask> batch = new ArrayList<>();
        Runnable flushBatch = () -> {
            var _ = ParallelLoader.loadAll(
                    batch,
                    task -> modificationTimes.put(
                                    task.file().location(),
                                    reader.readModificationTime(task.file().location()))
                            == null);
            batch.forEach(consumer);
            batch.clear();
            modificationTimes.clear();
        };
        scanner.forEachFile(
                inclusive,
                !filter.predicate().equals(Expression.TRUE),
                !needsTimes
                        ? consumer
                        : task -> {
                            batch.add(task);
                            if (batch.size() == FILES_PER_BATCH) {
                                flushBatch.run();
                            }
                        });
        flushBatch.run();
    }

    /** Applies the predicates that the scanner ignores because of moved names. */
    private boolean mayMatchMetrics(FileScanTask task, org.apache.iceberg.expressions.Expression inclusive) {
        return !snapshot.mayHaveUnreliableMetrics()
                || listReliableMetrics(task, inclusive).stream()
                        .anyMatch(new InclusiveMetricsEvaluator(task.spec().schema(), inclusive)::eval);
    }

    /** The statistics of an imported file are never sufficient, since a wrong result deletes rows. */
    boolean matchesAllRows(FileScanTask task) {
        IntFunction<Optional<Value>> constants = getConstants(task);
        return conjuncts.stream()
                .allMatch(conjunct -> conjunct.pruner().alwaysMatches(constants)
                        || conjunct.strictEvaluators()
                                .computeIfAbsent(
                                        task.spec().specId(), _ -> createStrictEvaluator(task.spec(), conjunct))
                                .test(task));
    }

    private Predicate<FileScanTask> createStrictEvaluator(PartitionSpec spec, Conjunct conjunct) {
        Evaluator partitions =
                new Evaluator(spec.partitionType(), Projections.strict(spec).project(conjunct.strict()));
        StrictMetricsEvaluator bounds = new StrictMetricsEvaluator(spec.schema(), conjunct.strict());
        return task -> partitions.eval(task.file().partition())
                || (listReliableMetrics(task, conjunct.strict()).stream().allMatch(bounds::eval)
                        && (!scanner.mayBeImported(task.file())
                                || (readsFiles
                                        && reader.testBatchMetrics(
                                                snapshot,
                                                scanner,
                                                task,
                                                getFieldIds(task, conjunct.strict()),
                                                bounds::eval))));
    }

    private static Set<Integer> getFieldIds(FileScanTask task, org.apache.iceberg.expressions.Expression predicate) {
        return Binder.boundReferences(task.spec().schema().asStruct(), List.of(predicate), true);
    }

    /** Describes the file of {@code task}, or each of its parts, with metrics that are right for the columns of {@code predicate}. */
    private List<DataFile> listReliableMetrics(FileScanTask task, org.apache.iceberg.expressions.Expression predicate) {
        if (!snapshot.mayHaveUnreliableMetrics()) {
            return List.of(FileBounds.promoteBounds(task));
        }
        Set<Integer> fieldIds = getFieldIds(task, predicate);
        if (scanner.hasReliableMetrics(task.file(), fieldIds)) {
            return List.of(FileBounds.promoteBounds(task));
        }
        return readsFiles
                ? reader.readRowGroupMetrics(snapshot, scanner, task, fieldIds)
                : List.of(task.file().copyWithoutStats());
    }

    private IntFunction<Optional<Value>> getConstants(FileScanTask task) {
        Map<Integer, Value> values = IcebergTypes.getIdentityValues(snapshot.getSchema(), task);
        values.put(MetadataColumns.FILE_PATH.fieldId(), Value.of(task.file().location()));
        values.put(
                SnapshotDescriptor.FILE_MODIFIED_TIME.fieldId(),
                modificationTimes.get(task.file().location()));
        return index -> Optional.ofNullable(
                values.get(snapshot.getField(filter.columns().get(index)).fieldId()));
    }
}
