package dev.bobbin.worker.input;

import static java.util.Objects.requireNonNull;

import dev.bobbin.plan.node.Aggregate;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.Limit;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.Window;
import dev.bobbin.plan.stage.ExchangeSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Merges the slices of an attempt's consecutive morsels into fetches. What it leaves out is streamed by each morsel. */
final class FetchPlanner {
    /** Larger requests gain little (journal/task-fetches.md). */
    private static final long TARGET_BYTES_PER_NODE = 1 << 20;

    private static final long MIN_TARGET_BYTES = 16 << 20;

    /** The pool then holds the present and the next fetch of several inputs. */
    private static final int MIN_FETCHES_PER_POOL = 8;

    /** An idle worker computes nothing until the first fetch has arrived. */
    private static final int FIRST_FETCH_DIVISOR = 4;

    /** @param slice whole partitions, or a part of one */
    record FetchKey(SavedInput input, ExchangeSlice slice) {}

    private record Read(int stageId, boolean mayStopEarly) {}

    /** A fetch of one input, and the morsels that use it. */
    private static final class Span {
        final List<Integer> morselOffsets = new ArrayList<>();
        ExchangeSlice slice;
        boolean sharesBlocks;

        Span(ExchangeSlice slice) {
            this.slice = slice;
        }
    }

    private FetchPlanner() {}

    /**
     * Returns each morsel's fetches by input ID.
     *
     * @param maxBytes bounds the fetches of one morsel together
     */
    static List<Map<Integer, FetchKey>> planFetches(
            PlanNode root,
            IntFunction<SavedInput> inputs,
            List<Map<Integer, ExchangeSlice>> slicesByMorsel,
            long maxBytes) {
        List<Map<Integer, FetchKey>> keys = Stream.<Map<Integer, FetchKey>>generate(TreeMap::new)
                .limit(slicesByMorsel.size())
                .toList();
        Map<Integer, Read> reads = findReads(root);
        List<Map<Integer, ExchangeSlice>> morsels = reads.isEmpty() ? List.of() : List.copyOf(slicesByMorsel);
        long[] plannedBytes = new long[morsels.size()];
        for (int inputId : morsels.stream()
                .flatMap(slices -> slices.keySet().stream())
                .filter(reads::containsKey)
                .distinct()
                .toList()) {
            Read read = requireNonNull(reads.get(inputId));
            SavedInput input = inputs.apply(read.stageId());
            long targetBytes = Math.min(
                    maxBytes / MIN_FETCHES_PER_POOL,
                    Math.max(MIN_TARGET_BYTES, input.countNodes() * TARGET_BYTES_PER_NODE));
            for (Span span : mergeSlices(morsels, inputId, read.mayStopEarly() ? 0 : targetBytes)) {
                long sizeBytes = span.slice.sizeBytes();
                // A morsel that streams a large slice computes during the transfer.
                boolean useful = span.sharesBlocks || (!read.mayStopEarly() && sizeBytes <= targetBytes);
                for (int offset : span.morselOffsets) {
                    if (useful && sizeBytes <= maxBytes - plannedBytes[offset]) {
                        plannedBytes[offset] += sizeBytes;
                        keys.get(offset).put(inputId, new FetchKey(input, span.slice));
                    }
                }
            }
        }
        return keys;
    }

    /** It does not recurse, since only the threads of morsels have large stacks. */
    private static Map<Integer, Read> findReads(PlanNode root) {
        record Visit(PlanNode node, boolean mayStopEarly) {}
        Map<Integer, Read> reads = new HashMap<>();
        Deque<Visit> pending = new ArrayDeque<>(List.of(new Visit(root, false)));
        for (Visit visit = pending.poll(); visit != null; visit = pending.poll()) {
            PlanNode node = visit.node();
            if (node instanceof ExchangeRead read) {
                reads.put(read.inputId(), new Read(read.stageId(), visit.mayStopEarly()));
            }
            boolean readsAll = node instanceof Sort || node instanceof Aggregate || node instanceof Window;
            boolean mayStopEarly = node instanceof Limit || (visit.mayStopEarly() && !readsAll);
            node.getInputs().forEach(input -> pending.add(new Visit(input, mayStopEarly)));
        }
        return reads;
    }

    private static List<Span> mergeSlices(List<Map<Integer, ExchangeSlice>> morsels, int inputId, long targetBytes) {
        List<Span> spans = new ArrayList<>();
        for (int offset = 0; offset < morsels.size(); offset++) {
            ExchangeSlice slice = morsels.get(offset).get(inputId);
            if (slice == null || (slice.offsets() != null && slice.partitionEnd() - slice.partitionStart() > 1)) {
                continue;
            }
            Span last = spans.isEmpty() ? null : spans.getLast();
            long maxBytes = spans.size() == 1 ? targetBytes / FIRST_FETCH_DIVISOR : targetBytes;
            if (last != null && contains(last.slice, slice)) {
                last.sharesBlocks = true;
            } else if (last != null
                    && continues(last.slice, slice)
                    && slice.sizeBytes() <= maxBytes - last.slice.sizeBytes()) {
                last.slice = concatenate(last.slice, slice, last.slice.sizeBytes() + slice.sizeBytes());
            } else {
                spans.add(new Span(concatenate(slice, slice, slice.sizeBytes())));
            }
            spans.getLast().morselOffsets.add(offset);
        }
        return spans;
    }

    static boolean contains(ExchangeSlice outer, ExchangeSlice inner) {
        int last = inner.partitionEnd() - 1;
        return outer.partitionStart() <= inner.partitionStart()
                && outer.partitionEnd() >= inner.partitionEnd()
                && outer.getStartOffset(inner.partitionStart()) <= inner.getStartOffset(inner.partitionStart())
                && outer.getEndOffset(last) >= inner.getEndOffset(last);
    }

    private static boolean continues(ExchangeSlice first, ExchangeSlice second) {
        int partition = second.partitionStart();
        return first.offsets() == null
                ? second.offsets() == null && first.partitionEnd() == partition
                : first.partitionStart() == partition
                        && first.getEndOffset(partition) == second.getStartOffset(partition);
    }

    /** Returns the slice from the start of {@code first} to the end of {@code last}, with all of their rows. */
    private static ExchangeSlice concatenate(ExchangeSlice first, ExchangeSlice last, long sizeBytes) {
        int start = first.partitionStart();
        return new ExchangeSlice(
                start,
                last.partitionEnd(),
                sizeBytes,
                first.offsets() == null
                        ? null
                        : new ExchangeSlice.Offsets(first.getStartOffset(start), last.getEndOffset(start)),
                null);
    }
}
