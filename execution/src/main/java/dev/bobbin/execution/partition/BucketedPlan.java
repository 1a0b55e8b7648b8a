package dev.bobbin.execution.partition;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.codec.TextCode;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Expand;
import dev.bobbin.plan.node.Filter;
import dev.bobbin.plan.node.Join;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Project;
import dev.bobbin.plan.node.Recode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.node.Union;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.stage.ExchangeSlice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A subtree that can run once for each group of hash buckets, because its leaves read the same buckets, and its joins, aggregates
 * and windows combine only rows of one bucket. It knows which text columns its operators only copy or compare for equality.
 */
public final class BucketedPlan {
    /** A column of a saved stage. */
    record SavedColumn(int inputId, int column) {
        /** The origin of a column whose values are not those of one saved column. */
        static final SavedColumn NONE = new SavedColumn(-1, -1);
    }

    private record Equality(SavedColumn left, SavedColumn right) {}

    private final PlanNode root;
    private final Map<Integer, ExchangeSlice> slices;
    private final Map<Integer, ExchangeRead> reads = new TreeMap<>();

    /** The columns whose values an operator needs. */
    private final Set<SavedColumn> evaluatedColumns = new HashSet<>();

    private final List<Equality> equalities = new ArrayList<>();
    private final List<SavedColumn> outputOrigins;
    private boolean divisible = true;

    private BucketedPlan(PlanNode root, Map<Integer, ExchangeSlice> slices) {
        this.root = root;
        this.slices = slices;
        outputOrigins = traceColumns(root);
    }

    /** Returns empty unless {@code root} is a join, aggregate or window of such a subtree. */
    public static Optional<BucketedPlan> find(PlanNode root, Map<Integer, ExchangeSlice> slices) {
        boolean holdsRows = switch (root) {
            case Aggregate aggregate -> aggregate.step() != Aggregate.Step.PARTIAL;
            case Join join -> !(join.right() instanceof SharedRead);
            default -> root instanceof Window;
        };
        return holdsRows && slices.values().stream().anyMatch(slice -> slice.buckets() != null)
                ? Optional.of(new BucketedPlan(root, slices)).filter(plan -> plan.divisible && !plan.reads.isEmpty())
                : Optional.empty();
    }

    /** Returns the origin of each column of {@code node}, unless it finds that the subtree is not divisible. */
    private List<SavedColumn> traceColumns(PlanNode node) {
        if (node instanceof ExchangeRead read) {
            return traceRead(read);
        }
        List<SavedColumn> inputs = new ArrayList<>();
        for (PlanNode input : node.getInputs()) {
            inputs.addAll(
                    node instanceof Join && input instanceof SharedRead && !inputs.isEmpty()
                            ? listUnknown(input)
                            : traceColumns(input));
            if (!divisible) {
                return List.of();
            }
        }
        return switch (node) {
            case Recode _ -> inputs;
            case Filter filter ->
                markEvaluated(
                        inputs,
                        Expressions.getReferencedColumns(filter.predicate()).stream()
                                .boxed());
            case RuntimeFilter filter -> markEvaluated(inputs, Stream.of(filter.column()));
            case Project project -> traceProject(project, inputs);
            case Aggregate aggregate
            when !aggregate.keys().isEmpty() -> {
                aggregate
                        .calls()
                        .forEach(call -> markEvaluated(
                                inputs, Stream.concat(call.arguments().stream(), listColumns(call.orderBy()))));
                yield padColumns(
                        aggregate.keys().stream().map(inputs::get).toList(),
                        aggregate.calls().size());
            }
            case Window window
            when !window.partitionKeys().isEmpty() -> {
                markEvaluated(inputs, listColumns(window.orderKeys()));
                window.calls()
                        .forEach(call -> markEvaluated(
                                inputs,
                                Stream.concat(call.arguments().stream(), call.frame().getBoundColumns().stream())));
                yield padColumns(inputs, window.calls().size());
            }
            case Join join -> traceJoin(join, inputs);
            case Union _, Expand _ -> {
                evaluatedColumns.addAll(inputs);
                yield listUnknown(node);
            }
            default -> {
                divisible = false;
                yield List.of();
            }
        };
    }

    private List<SavedColumn> traceRead(ExchangeRead read) {
        ExchangeSlice slice = slices.get(read.inputId());
        if (slice == null) {
            return listUnknown(read);
        }
        ExchangeSlice.Buckets buckets = slice.buckets();
        divisible &= buckets != null && reads.put(read.inputId(), read) == null && buckets.hasSameGroups(getBuckets());
        return read.outputColumns().stream()
                .map(column -> new SavedColumn(read.inputId(), column))
                .toList();
    }

    private List<SavedColumn> traceProject(Project project, List<SavedColumn> inputs) {
        project.expressions().stream()
                .filter(expression -> !(expression instanceof Expression.ColumnReference))
                .forEach(expression -> markEvaluated(
                        inputs,
                        Expressions.getReferencedColumns(expression).stream().boxed()));
        return project.getSourceColumns().stream()
                .map(column -> column < 0 ? SavedColumn.NONE : inputs.get(column))
                .toList();
    }

    private List<SavedColumn> traceJoin(Join join, List<SavedColumn> inputs) {
        int leftCount = join.left().getOutputTypes().size();
        List<Equality> keys = join.keys().stream()
                .map(key -> new Equality(inputs.get(key.leftColumn()), inputs.get(leftCount + key.rightColumn())))
                .toList();
        equalities.addAll(keys);
        divisible &= join.right() instanceof SharedRead
                || keys.subList(0, join.getEqualityKeys().size()).stream()
                        .anyMatch(first -> matchesHashKeys(
                                first, keys.subList(0, join.getEqualityKeys().size())));
        markEvaluated(
                inputs, Expressions.getReferencedColumns(join.filter()).stream().boxed());
        return join.outputColumns().stream().map(padColumns(inputs, 1)::get).toList();
    }

    /** Returns whether {@code keys} equate all hash keys of the two stages that {@code first} compares. */
    private boolean matchesHashKeys(Equality first, List<Equality> keys) {
        if (first.left().equals(SavedColumn.NONE) || first.right().equals(SavedColumn.NONE)) {
            return false;
        }
        List<SavedColumn> left = listHashKeys(first.left().inputId());
        List<SavedColumn> right = listHashKeys(first.right().inputId());
        return left.size() == right.size()
                && IntStream.range(0, left.size())
                        .allMatch(index -> keys.contains(new Equality(left.get(index), right.get(index))));
    }

    private List<SavedColumn> listHashKeys(int inputId) {
        return requireNonNull(getSlice(inputId).buckets()).output().keys().stream()
                .map(column -> new SavedColumn(inputId, column))
                .toList();
    }

    private List<SavedColumn> markEvaluated(List<SavedColumn> origins, Stream<Integer> columns) {
        columns.map(origins::get).forEach(evaluatedColumns::add);
        return origins;
    }

    private static Stream<Integer> listColumns(List<SortKey> keys) {
        return keys.stream().map(SortKey::column);
    }

    private static List<SavedColumn> listUnknown(PlanNode node) {
        return padColumns(List.of(), node.getOutputTypes().size());
    }

    private static List<SavedColumn> padColumns(List<SavedColumn> origins, int addedCount) {
        return Stream.concat(origins.stream(), Collections.nCopies(addedCount, SavedColumn.NONE).stream())
                .toList();
    }

    Collection<ExchangeRead> getReads() {
        return reads.values();
    }

    ExchangeSlice getSlice(int inputId) {
        return requireNonNull(slices.get(inputId));
    }

    /** Returns the buckets of one of the leaves, all of which have the same groups. */
    ExchangeSlice.Buckets getBuckets() {
        return requireNonNull(getSlice(reads.keySet().iterator().next()).buckets());
    }

    List<SavedColumn> getOutputOrigins() {
        return outputOrigins;
    }

    /** Returns the saved columns of {@code read} for which a {@link TextCode} could stand. */
    BitSet findCodableColumns(ExchangeRead read) {
        BitSet columns = new BitSet();
        read.outputColumns().stream()
                .filter(column -> read.savedTypes().get(column) instanceof VarcharType
                        && !evaluatedColumns.contains(new SavedColumn(read.inputId(), column)))
                .forEach(columns::set);
        return columns;
    }

    /** Removes each of {@code codes} whose column is joined with a column that has another code or none. */
    void retainComparableCodes(Map<SavedColumn, TextCode> codes) {
        for (int previousSize = -1; codes.size() != previousSize; ) {
            previousSize = codes.size();
            for (Equality equality : equalities) {
                if (!Objects.equals(codes.get(equality.left()), codes.get(equality.right()))) {
                    codes.remove(equality.left());
                    codes.remove(equality.right());
                }
            }
        }
    }

    /** Returns the subtree with the types of {@code codes} for their columns. */
    PlanNode applyCodes(Map<SavedColumn, TextCode> codes) {
        return codes.isEmpty() ? root : applyCodes(root, codes);
    }

    private static PlanNode applyCodes(PlanNode node, Map<SavedColumn, TextCode> codes) {
        if (node instanceof ExchangeRead read) {
            List<Type> types = new ArrayList<>(read.savedTypes());
            codes.forEach((saved, code) -> {
                if (saved.inputId() == read.inputId()) {
                    types.set(saved.column(), code.getType());
                }
            });
            return new ExchangeRead(read.inputId(), read.stageId(), types, read.outputColumns());
        }
        List<PlanNode> inputs =
                node.getInputs().stream().map(input -> applyCodes(input, codes)).toList();
        if (!(node instanceof Project project)) {
            return node.withInputs(inputs);
        }
        List<Expression> columns = Expressions.referenceAll(inputs.getFirst().getOutputTypes());
        return new Project(
                inputs.getFirst(),
                project.expressions().stream()
                        .map(expression -> expression instanceof Expression.ColumnReference column
                                ? columns.get(column.index())
                                : expression)
                        .toList());
    }
}
