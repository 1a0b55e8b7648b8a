package dev.bobbin.connectors.iceberg.change;

import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.scan.IcebergFilters;
import dev.bobbin.connectors.iceberg.scan.SnapshotDescriptor;
import dev.bobbin.connectors.iceberg.scan.SplitReader;
import dev.bobbin.connectors.scan.PartitionPruner;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.StrictMetricsEvaluator;

/** Evaluates a filter for whole data files, by their partition values and column bounds. */
final class FileMatcher {
    /** @param strictEvaluators by spec ID; they accept the files in which the conjunct is always true */
    private record Conjunct(
            PartitionPruner pruner,
            org.apache.iceberg.expressions.Expression strict,
            Map<Integer, Predicate<DataFile>> strictEvaluators) {}

    private final SnapshotDescriptor snapshot;
    private final RowFilter filter;
    private final IcebergFilters filters;
    private final List<Conjunct> conjuncts;

    FileMatcher(SnapshotDescriptor snapshot, RowFilter filter) {
        this.snapshot = snapshot;
        this.filter = filter;
        filters = filter.createTranslator(snapshot.getSchema());
        conjuncts = Expressions.splitConjuncts(filter.predicate()).stream()
                .map(conjunct -> new Conjunct(
                        new PartitionPruner(conjunct, filter.session()),
                        filters.translateStrictly(conjunct),
                        new HashMap<>()))
                .toList();
    }

    /** Passes each file that may have a matching row to {@code consumer}. */
    void forEachCandidate(SplitReader reader, Consumer<FileScanTask> consumer) {
        reader.createScanner(snapshot)
                .forEachFile(
                        filters.translateFilter(filter.predicate()),
                        !filter.predicate().equals(Expression.TRUE),
                        task -> {
                            IntFunction<Optional<Value>> constants = getConstants(task);
                            if (conjuncts.stream()
                                    .allMatch(conjunct -> conjunct.pruner().mayMatch(constants))) {
                                consumer.accept(task);
                            }
                        });
    }

    boolean matchesAllRows(FileScanTask task) {
        IntFunction<Optional<Value>> constants = getConstants(task);
        return conjuncts.stream()
                .allMatch(conjunct -> conjunct.pruner().alwaysMatches(constants)
                        || conjunct.strictEvaluators()
                                .computeIfAbsent(
                                        task.spec().specId(), _ -> createStrictEvaluator(task.spec(), conjunct))
                                .test(task.file()));
    }

    private Predicate<DataFile> createStrictEvaluator(PartitionSpec spec, Conjunct conjunct) {
        Evaluator partitions =
                new Evaluator(spec.partitionType(), Projections.strict(spec).project(conjunct.strict()));
        StrictMetricsEvaluator bounds = new StrictMetricsEvaluator(spec.schema(), conjunct.strict());
        boolean hasReliableBounds = Collections.disjoint(
                snapshot.nameHistory().getIdsWithUnreliableMetrics(),
                Binder.boundReferences(spec.schema().asStruct(), List.of(conjunct.strict()), true));
        return file -> partitions.eval(file.partition()) || (hasReliableBounds && bounds.eval(file));
    }

    private IntFunction<Optional<Value>> getConstants(FileScanTask task) {
        Map<Integer, Value> values = IcebergTypes.getIdentityValues(snapshot.getSchema(), task);
        values.put(MetadataColumns.FILE_PATH.fieldId(), Value.of(task.file().location()));
        return index -> Optional.ofNullable(
                values.get(snapshot.getField(filter.columns().get(index)).fieldId()));
    }
}
