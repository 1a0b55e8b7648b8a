package dev.bobbin.execution.join;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.hash.Selections;
import dev.bobbin.execution.hash.WordRows;
import dev.bobbin.execution.operator.ColumnSubset;
import dev.bobbin.execution.task.Parallelizer;
import dev.bobbin.plan.expression.Expressions;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Build rows and their index. It is immutable. The rows of one key are listed contiguously. */
public final class JoinTable {
    /** An upper bound of the index and of the temporary arrays of its construction, on average over table loads. */
    static final int ESTIMATED_BYTES_PER_ROW = 40;

    /** The lists of a larger table are filled one region of key IDs at a time, in the cache and in parallel. */
    private static final int MAX_UNDIVIDED_ROW_COUNT = 1 << 18;

    private static final int MAX_REGION_BITS = 8;

    /** The columns of fewer rows stay in the cache. */
    private static final int MIN_PAYLOAD_ROW_COUNT = 1 << 17;

    /** One cache line. */
    private static final int MAX_PAYLOAD_WORD_COUNT = 8;

    /** A quarter of the largest array of longs, which leaves the rest for the keys. */
    private static final long MAX_PAYLOAD_BYTES = 1L << 32;

    private final Batch rows;
    private final @Nullable PayloadRows payload;
    private long separatePayloadBytes;
    private final KeyIndex index;
    private final JoinBounds bounds;
    private final @Nullable SortedLists sortedLists;
    /** The key ID of each row, or -1; empty if the layout lists rows. */
    private int[] rowKeyIds = new int[0];
    /** Where each key ID's rows start in {@code listedRows}, and the end; null if each key has one row. */
    private int @Nullable [] listStarts;
    /** Null if each key's ID is its row. */
    private int @Nullable [] listedRows;

    /**
     * {@code buildRows} stays valid, and its key columns are flat if they are 64-bit. A large table also has {@link PayloadRows}
     * for as many columns as fit in half of what its index leaves of {@code availableBytes}.
     */
    public JoinTable(
            Batch buildRows, TableLayout layout, long availableBytes, Session session, Parallelizer parallelizer) {
        bounds = layout.bounds();
        rows = selectRows(buildRows, layout.nullPattern(), session);
        int[] keyIds = new int[rows.rowCount()];
        PayloadLayout payloadLayout = choosePayloadLayout(layout, availableBytes, parallelizer);
        Batch keys = new KeyEvaluator(layout.keys(), session).evaluateAll(rows);
        index = createIndex(keys, layout, keyIds, payloadLayout.wordCount(), parallelizer);
        payload = createPayload(payloadLayout, parallelizer);
        if (layout.listsRows()) {
            listRows(keyIds, parallelizer);
        } else {
            rowKeyIds = keyIds;
        }
        sortedLists = listStarts != null && SortedLists.isApplicable(bounds, listStarts)
                ? new SortedLists(bounds, rows, listStarts, requireNonNull(listedRows), session)
                : null;
    }

    private static Batch selectRows(Batch buildRows, TableLayout.@Nullable NullPattern pattern, Session session) {
        if (pattern == null) {
            return buildRows;
        }
        int[] masks = KeyValues.computeNullMasks(new KeyEvaluator(pattern.operands(), session).evaluateAll(buildRows));
        int[] selectedRows = KeyValues.selectMask(masks, pattern.mask());
        return selectedRows.length == masks.length ? buildRows : buildRows.gather(selectedRows, selectedRows.length);
    }

    private PayloadLayout choosePayloadLayout(TableLayout layout, long availableBytes, Parallelizer parallelizer) {
        long rowCount = rows.rowCount();
        long maxBytes = Math.min(MAX_PAYLOAD_BYTES, (availableBytes - ESTIMATED_BYTES_PER_ROW * rowCount) / 2);
        if (!layout.listsRows() || rowCount < MIN_PAYLOAD_ROW_COUNT || maxBytes < Long.BYTES * rowCount) {
            return PayloadLayout.EMPTY;
        }
        Set<Integer> keyColumns =
                Set.copyOf(Ints.asList(ColumnSubset.of(layout.keys()).columns()));
        int maxWordCount = (int) Math.min(MAX_PAYLOAD_WORD_COUNT, maxBytes / (Long.BYTES * rowCount));
        return PayloadLayout.create(rows, keyColumns, maxWordCount, parallelizer);
    }

    private @Nullable PayloadRows createPayload(PayloadLayout layout, Parallelizer parallelizer) {
        WordRows storage = index.getKeyRows();
        // A copy saves cache misses only if it combines two arrays.
        if (layout.listFields().size() < (storage == null ? 2 : 1)) {
            return null;
        }
        if (storage == null) {
            storage = WordRows.allocate(rows.rowCount(), layout.wordCount());
            separatePayloadBytes = storage.getSizeBytes();
        }
        return new PayloadRows(rows, layout, storage, parallelizer);
    }

    private static KeyIndex createIndex(
            Batch keys, TableLayout layout, int[] keyIds, int payloadWordCount, Parallelizer parallelizer) {
        KeyPacker packer = KeyPacker.tryCreate(keys, layout.nullsEqual());
        if (packer != null) {
            long[] packedKeys = packer.packAll(keys, parallelizer);
            return RankIndex.isDense(packer.getCardinality(), keys.rowCount())
                    ? new RankIndex(packer, packedKeys, keyIds, parallelizer)
                    : HashIndex.ofPackedKeys(packer, packedKeys, keyIds, payloadWordCount, parallelizer);
        }
        // A probe key with a null or a NaN then finds nothing, although lookups treat such keys as equal.
        Buffers.fillSequence(keyIds, 0, keyIds.length);
        for (int column = 0; column < keys.columns().length; column++) {
            Vector values = keys.getColumn(column);
            Type type = layout.keys().get(column).type();
            if (!layout.nullsEqual().get(column) && KeyValues.mayBeUnmatchable(type, values)) {
                parallelizer.runRanges(
                        keyIds.length, (from, to) -> KeyValues.excludeUnmatchableRows(type, values, from, to, keyIds));
            }
        }
        return HashIndex.ofColumns(Expressions.getTypes(layout.keys()), keys, keyIds, payloadWordCount, parallelizer);
    }

    private void listRows(int[] keyIds, Parallelizer parallelizer) {
        int indexedCount = 0;
        int movedBits = 0;
        for (int row = 0; row < keyIds.length; row++) {
            indexedCount += ~keyIds[row] >>> 31;
            movedBits |= (keyIds[row] ^ row) & ~(keyIds[row] >> 31);
        }
        if (movedBits == 0) {
            return;
        }
        int[] list = new int[indexedCount];
        listedRows = list;
        int idCount = index.getIdCount();
        if (index instanceof RankIndex && idCount == indexedCount) {
            parallelizer.runRanges(keyIds.length, (from, to) -> {
                for (int row = from; row < to; row++) {
                    if (keyIds[row] >= 0) {
                        list[keyIds[row]] = row;
                    }
                }
            });
            return;
        }
        listStarts = new int[idCount + 1];
        listStarts[idCount] = indexedCount;
        if (keyIds.length <= MAX_UNDIVIDED_ROW_COUNT) {
            int[] indexedRows = new int[keyIds.length];
            fillLists(
                    keyIds,
                    indexedRows,
                    0,
                    Selections.compactNonNegative(keyIds, keyIds.length, indexedRows),
                    0,
                    idCount);
            return;
        }
        int shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(idCount) - MAX_REGION_BITS);
        int regionCount = Math.ceilDiv(idCount, 1 << shift);
        RowRegions regions = new RowRegions(keyIds, keyIds, shift, regionCount, parallelizer);
        parallelizer.runUnits(
                regionCount,
                region -> fillLists(
                        regions.getValues(),
                        regions.getRows(),
                        regions.getStart(region),
                        regions.getStart(region + 1),
                        region << shift,
                        Math.min(idCount, (region + 1) << shift)));
    }

    /** Lists {@code indexedRows[from..to)}, which are all rows of the IDs {@code [firstId, endId)}, at the same indexes. */
    private void fillLists(int[] keyIds, int[] indexedRows, int from, int to, int firstId, int endId) {
        int[] starts = requireNonNull(listStarts);
        int[] list = requireNonNull(listedRows);
        for (int i = from; i < to; i++) {
            starts[keyIds[i]]++;
        }
        for (int keyId = firstId, end = from; keyId < endId; keyId++) {
            end += starts[keyId];
            starts[keyId] = end;
        }
        for (int i = to - 1; i >= from; i--) {
            list[--starts[keyIds[i]]] = indexedRows[i];
        }
    }

    /** Returns the size of the index and the payload, without the rows. */
    public long getSizeBytes() {
        long entryCount = (long) rowKeyIds.length
                + (listStarts == null ? 0 : listStarts.length)
                + (listedRows == null ? 0 : listedRows.length);
        return index.getSizeBytes()
                + separatePayloadBytes
                + Integer.BYTES * entryCount
                + (sortedLists == null ? 0 : sortedLists.getSizeBytes());
    }

    /** Returns null if the lists are in input order. */
    SortedLists.@Nullable Narrower createNarrower(Session session) {
        return sortedLists == null ? null : sortedLists.new Narrower(bounds, session);
    }

    Batch getRows() {
        return rows;
    }

    @Nullable
    PayloadRows getPayload() {
        return payload;
    }

    KeyIndex getIndex() {
        return index;
    }

    int[] getRowKeyIds() {
        return rowKeyIds;
    }

    int @Nullable [] getListStarts() {
        return listStarts;
    }

    int @Nullable [] getListedRows() {
        return listedRows;
    }
}
