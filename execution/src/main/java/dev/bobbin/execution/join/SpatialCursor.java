package dev.bobbin.execution.join;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.execution.task.MorselContext;
import dev.bobbin.functions.expression.SpatialCondition;
import dev.bobbin.functions.kernel.WorkCounter;
import dev.bobbin.geospatial.index.BoxTree;
import dev.bobbin.geospatial.index.SpatialTest;
import dev.bobbin.geospatial.value.GeometryErrors;
import dev.bobbin.geospatial.value.GeometryValue;
import dev.bobbin.geospatial.value.PointLocations;
import dev.bobbin.geospatial.value.PolygonLocator;
import dev.bobbin.geospatial.value.SpatialPredicate;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds matches in a {@link SpatialTable}, among the rows with equal keys. Pairs are ordered by probe row. */
final class SpatialCursor implements MatchCursor {
    private static final int MAX_PAIR_COUNT = Batch.TARGET_ROW_COUNT;

    /** Decoded and indexed geometries take several times their encoded size, which this limits. */
    private static final int MAX_CACHED_BYTES = 1 << 20;

    private static final int CACHE_ENTRY_BYTES = 128;

    /** A probe geometry is indexed for its test with this number. */
    private static final int FIRST_INDEXED_TEST = 4;

    private final MorselContext morsel;
    private final SpatialTest test;

    /** The predicate of a build polygon and a probe point, unless the test is another one. */
    private final @Nullable SpatialPredicate locationTest;

    private final SpatialTable table;
    private final KeyIndex.Prober prober;
    private final BoxTree.Searcher searcher;
    private final KeyEvaluator keys;
    private final SpatialOperands.Reader reader;
    private final @Nullable PairFilter residualFilter;
    private final PairFilter spatialFilter;
    private final WorkCounter work = new WorkCounter();
    private final Map<Integer, GeometryValue> cachedValues = new HashMap<>();
    private final int[] probeRows = new int[MAX_PAIR_COUNT];
    private final int[] buildRows = new int[MAX_PAIR_COUNT];
    private long cachedBytes;

    // The probe batch, and its rows whose key is in the table.
    private Batch probe = new Batch(0);
    private @Nullable SpatialOperands operands;
    private int[] candidateRows = new int[0];
    private int[] keyIds = new int[0];
    private int candidateCount;
    private int nextCandidate;

    // The probe row whose search is unfinished, or -1. Its value is null if it can fail.
    private int currentRow = -1;
    private @Nullable GeometryValue currentValue;
    private int testCount;

    // The pairs of a point and a polygon in the current chunk, and whether any of its other pairs can fail.
    private final PointLocations locatedPoints = new PointLocations(MAX_PAIR_COUNT);
    private final int[] locatedPairs = new int[MAX_PAIR_COUNT];
    private boolean hasUntestedPairs;

    SpatialCursor(JoinSpec spec, SpatialCondition condition, BuildSide build) {
        morsel = spec.getMorsel();
        test = condition.test();
        locationTest =
                test instanceof SpatialTest.Topology(SpatialPredicate predicate) ? predicate.swapOperands() : null;
        table = build.getSpatialTable(SpatialTable.Layout.of(spec, condition));
        prober = table.createProber();
        searcher = table.createSearcher();
        keys = new KeyEvaluator(spec.getKeys().stream().map(MatchKey::probe).toList(), morsel.getSession());
        reader = new SpatialOperands.Reader(condition.left(), test.metric(), morsel.getSession());
        // Error deferral may repeat the condition, first in a form that accepts failing pairs.
        Map<Boolean, List<Expression>> conjuncts = Expressions.splitConjuncts(
                        spec.getNode().filter())
                .stream()
                .collect(Collectors.partitioningBy(conjunct -> condition.isEquivalent(
                        conjunct, column -> column < spec.getProbeTypes().size())));
        residualFilter = PairFilter.create(
                Expressions.combineConjuncts(requireNonNull(conjuncts.get(false))),
                spec.getProbeTypes().size(),
                morsel);
        spatialFilter = requireNonNull(PairFilter.create(
                Expressions.combineConjuncts(requireNonNull(conjuncts.get(true))),
                spec.getProbeTypes().size(),
                morsel));
    }

    @Override
    public void startBatch(Batch batch) {
        probe = batch;
        candidateRows = Buffers.ensureLength(candidateRows, batch.rowCount());
        keyIds = Buffers.ensureLength(keyIds, batch.rowCount());
        candidateCount = prober.findMatches(keys.evaluate(batch), candidateRows, keyIds);
        operands = candidateCount == 0 ? null : reader.readOperands(batch);
        nextCandidate = 0;
        currentRow = -1;
    }

    @Override
    public boolean hasMorePairs() {
        return currentRow >= 0 || nextCandidate < candidateCount;
    }

    @Override
    public int readPairs() {
        return readPairs(false);
    }

    private int readPairs(boolean stopsAtFirstMatch) {
        SpatialOperands probeOperands = requireNonNull(operands);
        morsel.yieldIfNeeded();
        hasUntestedPairs = false;
        int count = 0;
        while (count < MAX_PAIR_COUNT && hasMorePairs()) {
            work.add(1);
            if (currentRow < 0) {
                startNextSearch(probeOperands);
            }
            int boxIndex = searcher.findNext();
            if (boxIndex < 0) {
                currentRow = -1;
            } else if (mayMatch(probeOperands, table.getListedRow(boxIndex), count)) {
                probeRows[count] = currentRow;
                buildRows[count++] = table.getListedRow(boxIndex);
                currentRow = stopsAtFirstMatch && !hasUntestedPairs && locatedPoints.size() == 0 ? -1 : currentRow;
            }
        }
        return applyFilters(probeOperands, locationTest == null ? count : testLocatedPairs(locationTest, count));
    }

    private int testLocatedPairs(SpatialPredicate predicate, int pairCount) {
        int[] locations = locatedPoints.locateAll();
        for (int i = 0; i < locatedPoints.size(); i++) {
            buildRows[locatedPairs[i]] |= predicate.testLocation(locations[i]) ? 0 : -1;
        }
        locatedPoints.clear();
        int count = 0;
        for (int i = 0; i < pairCount; i++) {
            probeRows[count] = probeRows[i];
            buildRows[count] = buildRows[i];
            count += ~buildRows[i] >>> 31;
        }
        return count;
    }

    private void startNextSearch(SpatialOperands probeOperands) {
        int row = candidateRows[nextCandidate];
        int keyId = keyIds[nextCandidate++];
        GeometryValue value = probeOperands.isNull(row) ? null : probeOperands.getValue(row, false);
        if (value != null && !table.acceptsSrid(value.getSrid())) {
            probeOperands.markAsFailing(row);
        }
        currentRow = row;
        currentValue = probeOperands.canFail(row) ? null : value;
        testCount = 0;
        searcher.startSearch(
                probeOperands.computeSearchBox(row), table.getListStart(keyId), table.getListStart(keyId + 1));
    }

    /** Returns whether the current row and {@code buildRow} pass the test, or are tested later as the pair {@code pairIndex}. */
    private boolean mayMatch(SpatialOperands probeOperands, int buildRow, int pairIndex) {
        GeometryValue value = currentValue;
        PolygonLocator locator =
                locationTest != null && value != null && value.isPoint() ? table.findLocator(buildRow) : null;
        if (value != null && locator != null) {
            locatedPairs[locatedPoints.add(locator, value.getX(), value.getY())] = pairIndex;
            return true;
        }
        if (value == null || table.canFail(buildRow)) {
            hasUntestedPairs = true;
            return true;
        }
        if (table.isNull(buildRow)) {
            return false;
        }
        if (++testCount == FIRST_INDEXED_TEST) {
            value = probeOperands.getValue(currentRow, true);
            currentValue = value;
        }
        GeometryValue buildValue = getBuildValue(buildRow);
        work.add(value.getSizeBytes() + buildValue.getSizeBytes());
        try {
            return test.test(value, buildValue, probeOperands.getRadius(currentRow) + table.getRadius(buildRow));
        } catch (RuntimeException e) {
            throw GeometryErrors.translate(e);
        }
    }

    private GeometryValue getBuildValue(int row) {
        GeometryValue value = table.getValue(row, true);
        if (value.isPoint()) {
            return value;
        }
        GeometryValue cached = cachedValues.get(row);
        if (cached != null) {
            return cached;
        }
        if (cachedBytes > MAX_CACHED_BYTES) {
            cachedValues.clear();
            cachedBytes = 0;
        }
        cachedValues.put(row, value);
        cachedBytes += value.getSizeBytes() + CACHE_ENTRY_BYTES;
        return value;
    }

    /** The spatial conjunct comes last, so that every other one guards it. */
    private int applyFilters(SpatialOperands probeOperands, int pairCount) {
        Batch build = table.getRows();
        int count = residualFilter == null
                ? pairCount
                : residualFilter.retainPassing(probe, probeRows, build, buildRows, pairCount);
        for (int i = 0; hasUntestedPairs && i < count; i++) {
            if (probeOperands.canFail(probeRows[i]) || table.canFail(buildRows[i])) {
                return spatialFilter.retainPassing(probe, probeRows, build, buildRows, count);
            }
        }
        return count;
    }

    @Override
    public int[] getProbeRows() {
        return probeRows;
    }

    @Override
    public int[] getBuildRows() {
        return buildRows;
    }

    @Override
    public void flagMatches(Batch batch, byte[] flags) {
        startBatch(batch);
        while (hasMorePairs()) {
            MatchCursor.setFlags(probeRows, readPairs(residualFilter == null), flags);
            currentRow = currentRow >= 0 && flags[currentRow] != 0 ? -1 : currentRow;
        }
    }
}
