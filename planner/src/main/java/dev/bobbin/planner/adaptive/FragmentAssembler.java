package dev.bobbin.planner.adaptive;

import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.RuntimeFilter;
import dev.bobbin.plan.node.SharedRead;
import dev.bobbin.plan.stage.Fragment;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.PlanningLimits;
import dev.bobbin.plan.stage.SharedInput;
import dev.bobbin.plan.stage.StageOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds one fragment: it gathers the shared inputs that a pipeline refers to, and numbers them from 0. */
final class FragmentAssembler {
    private static final int ALL_COLUMNS = -1;

    /** The part of the shared memory that is divided equally among the inputs. The rest is divided by their estimates. */
    private static final double EQUAL_SHARE_FRACTION = 0.2;

    /** A column of a shared input is one array. */
    private static final long MAX_SHARED_INPUT_BYTES = 7L << 28;

    /** Packed rows take about 3.5 times their saved size, and one operator gets about half of a morsel's memory. */
    private static final int MEMORY_BYTES_PER_SAVED_BYTE = 7;

    private final List<Pipeline> sharedPipelines;
    private final MorselPlanner morselPlanner;
    private final PlanningLimits limits;
    private final ValueCodes valueCodes;
    private final StageSizes sizes;
    private final BitSet readInFull = new BitSet();
    private final Map<SharedKey, Integer> fragmentIds = new HashMap<>();
    private final List<SharedInput> sharedInputs = new ArrayList<>();
    private final List<Double> estimatedSizesBytes = new ArrayList<>();

    FragmentAssembler(
            List<Pipeline> sharedPipelines, MorselPlanner morselPlanner, QueryInputs inputs, StageSizes sizes) {
        this.sharedPipelines = sharedPipelines;
        this.morselPlanner = morselPlanner;
        this.limits = inputs.limits();
        this.valueCodes = inputs.valueCodes();
        this.sizes = sizes;
    }

    Fragment assemble(
            Pipeline pipeline, Map<Integer, String> codedColumns, StageOutput output, List<MorselInputs> morsels) {
        PlanNode root = pipeline.root();
        findFullReads(root);
        PlanNode renumbered = valueCodes.recode(renumberSharedInputs(root), codedColumns::get);
        StageOutput renumberedOutput = output instanceof StageOutput.Quantiles quantiles
                ? quantiles.withSample(addSharedInput(new SharedKey(quantiles.sampleSharedInputId(), ALL_COLUMNS)))
                : output;
        return new Fragment(
                renumbered,
                divideSharedMemory(),
                renumberedOutput,
                chooseTaskMemoryBytes(morsels),
                (long) pipeline.estimate().sharedBytes(),
                Math.max(limits.taskMemoryBytes(), limits.sharedMemoryBytes()));
    }

    /** More memory avoids a spill, but a worker then runs no further attempt while one waits for the spool. */
    private long chooseTaskMemoryBytes(List<MorselInputs> morsels) {
        boolean maySpill = morsels.stream()
                .anyMatch(morsel -> !morsel.slices().isEmpty()
                        && morsel.estimatedSizeBytes() > limits.taskMemoryBytes() / MEMORY_BYTES_PER_SAVED_BYTE);
        return limits.taskMemoryBytes() * (maySpill ? PlanningLimits.MAX_TASK_MEMORY_FACTOR : 1);
    }

    private List<SharedInput> divideSharedMemory() {
        double totalBytes =
                estimatedSizesBytes.stream().mapToDouble(Double::doubleValue).sum();
        return sharedInputs.stream()
                .map(input -> {
                    double fraction = EQUAL_SHARE_FRACTION / sharedInputs.size()
                            + (1 - EQUAL_SHARE_FRACTION) * estimatedSizesBytes.get(input.id()) / totalBytes;
                    return input.withMaxSizeBytes(
                            Math.min(input.maxSizeBytes(), (long) (fraction * limits.sharedMemoryBytes())));
                })
                .toList();
    }

    private void findFullReads(PlanNode root) {
        PlanTrees.streamNodes(root).forEach(node -> {
            if (node instanceof SharedRead read) {
                readInFull.set(read.sharedInputId());
                findFullReads(sharedPipelines.get(read.sharedInputId()).root());
            }
        });
    }

    private PlanNode renumberSharedInputs(PlanNode node) {
        return switch (node) {
            case SharedRead read ->
                new SharedRead(addSharedInput(new SharedKey(read.sharedInputId(), ALL_COLUMNS)), read.types());
            case ExchangeRead read -> valueCodes.recode(read, column -> sizes.findCodedSource(read, column));
            case RuntimeFilter filter -> {
                // If no join of this fragment needs the rows, only the key column is read.
                boolean hasAllColumns = filter.bloomWordCount() > 0 || readInFull.get(filter.sharedInputId());
                int id = addSharedInput(
                        new SharedKey(filter.sharedInputId(), hasAllColumns ? ALL_COLUMNS : filter.sharedColumn()));
                if (filter.bloomWordCount() > 0) {
                    estimatedSizesBytes.set(id, (double) Long.BYTES * filter.bloomWordCount());
                }
                yield new RuntimeFilter(
                        renumberSharedInputs(filter.input()),
                        filter.column(),
                        id,
                        hasAllColumns ? filter.sharedColumn() : 0,
                        filter.comparison(),
                        filter.optional(),
                        filter.bloomWordCount(),
                        filter.inverted());
            }
            default ->
                node.withInputs(node.getInputs().stream()
                        .map(this::renumberSharedInputs)
                        .toList());
        };
    }

    private int addSharedInput(SharedKey key) {
        Integer existingId = fragmentIds.get(key);
        if (existingId != null) {
            return existingId;
        }
        Pipeline pipeline = sharedPipelines.get(key.stepId());
        PlanNode plan = renumberSharedInputs(
                key.column() == ALL_COLUMNS ? pipeline.root() : PlanTrees.selectColumn(pipeline.root(), key.column()));
        int id = sharedInputs.size();
        sharedInputs.add(new SharedInput(
                id,
                plan,
                morselPlanner.planMorsels(pipeline, Math.ceilDiv(limits.width(), limits.workerCount())),
                MAX_SHARED_INPUT_BYTES));
        Estimate rows = pipeline.estimate();
        estimatedSizesBytes.add(Math.max(
                1,
                key.column() == ALL_COLUMNS
                        ? rows.getTableSizeBytes()
                        : rows.getColumnSize(key.column()).getSizeBytes()));
        fragmentIds.put(key, id);
        return id;
    }

    private record SharedKey(int stepId, int column) {}
}
