package dev.bobbin.functions.aggregate;

import static dev.bobbin.core.type.SimpleType.BIGINT;
import static dev.bobbin.core.type.SimpleType.DOUBLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.kernel.Accumulator;
import io.airlift.slice.XxHash64;
import io.airlift.stats.cardinality.HyperLogLog;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sketches with those of the library, byte for byte. */
class HyperLogLogAccumulatorTest {
    /** Every count near the change from sparse to dense is tried. */
    @ParameterizedTest
    @CsvSource({"0.26, 16", "0.1, 128", "0.023, 2048", "0.0040625, 65536"})
    void mergedSketchesEqualOneOfTheLibrary(double standardError, int registerCount) {
        HyperLogLog expected = HyperLogLog.newInstance(registerCount);
        for (int count = 1; count <= 1 << 17; count++) {
            expected.addHash(XxHash64.hash(count - 1));
            if (Integer.bitCount(count) == 1 || Math.abs(count - registerCount / 8) < 12) {
                Accumulator merged = accumulateRange(0, count / 2, standardError);
                merged.merge(
                        new int[1],
                        accumulateRange(count / 3, count, standardError).getStates(0, 1));

                assertThat(merged.getStates(0, 1).getValue(0))
                        .as("count %d", count)
                        .isEqualTo(new Value.BytesValue(expected.serialize().getBytes()));
                assertThat(merged.getResults(0, 1).getValue(0)).isEqualTo(Value.of(expected.cardinality()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 11, 16})
    void registersBeyondFourBitsAreKept(int precision) {
        HyperLogLog expected = HyperLogLog.newInstance(1 << precision);
        expected.makeDense();
        byte[] registers = new byte[1 << precision];
        SplittableRandom random = new SplittableRandom(precision);
        for (int zeroCount = 0; zeroCount <= Long.SIZE - precision; zeroCount++) {
            long hash =
                    (random.nextLong() << (Long.SIZE - precision + 1)) | (Long.MIN_VALUE >>> precision >>> zeroCount);
            expected.addHash(hash);
            HyperLogLogFormat.addEntry(registers, HyperLogLogFormat.createEntry(hash));
        }
        byte[] merged = new byte[registers.length];
        HyperLogLogFormat.mergeRegisters(expected.serialize(), merged);

        assertThat(merged).isEqualTo(registers);
        assertThat(HyperLogLogFormat.writeRegisters(registers).getBytes())
                .isEqualTo(expected.serialize().getBytes());
    }

    /** The group sizes are skewed, so each batch has rows of dense groups, of sparse ones, and of those that become dense. */
    @Test
    void groupsOfManyBatchesEqualSketchesOfTheLibrary() {
        SplittableRandom random = new SplittableRandom(1);
        List<HyperLogLog> expected =
                Stream.generate(() -> HyperLogLog.newInstance(2048)).limit(12).toList();
        Accumulator accumulator = new HyperLogLogAccumulator(BIGINT);
        accumulator.ensureGroupCount(expected.size());
        for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
            long[] values = random.longs(1000).toArray();
            int[] groupIds = random.ints(values.length)
                    .map(bits -> Integer.numberOfTrailingZeros(bits | 1 << 11))
                    .toArray();
            boolean[] nulls = new boolean[values.length];
            for (int row = 0; row < values.length; row++) {
                nulls[row] = random.nextInt(10) == 0;
                if (!nulls[row]) {
                    expected.get(groupIds[row]).addHash(XxHash64.hash(values[row]));
                }
            }
            accumulator.add(groupIds, new Batch(values.length, new LongVector(values.length, values, nulls)));
        }
        for (int groupId = 0; groupId < expected.size(); groupId++) {
            assertThat(accumulator.getStates(groupId, 1).getValue(0))
                    .isEqualTo(new Value.BytesValue(
                            expected.get(groupId).serialize().getBytes()));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 11, 16})
    void hashOfAnyRankSetsTheRegisterOfItsEntry(int precision) {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            long hash = Long.MIN_VALUE | Long.MAX_VALUE >>> shift;
            byte[] expected = new byte[1 << precision];
            HyperLogLogFormat.addEntry(expected, HyperLogLogFormat.createEntry(hash));
            byte[] registers = new byte[expected.length];
            HyperLogLogFormat.addHash(registers, precision, hash);
            assertThat(registers).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.26, 16", "0.023, 2048"})
    void estimateAfterEachRowEqualsThatOfTheLibrary(double standardError, int registerCount) {
        HyperLogLog expected = HyperLogLog.newInstance(registerCount);
        Accumulator accumulator = accumulateRange(0, 0, standardError);
        for (int value = 0; value < 20_000; value++) {
            expected.addHash(XxHash64.hash(value));
            accumulator.addToGroup(
                    0,
                    new Batch(
                            1,
                            new LongVector(1, new long[] {value}, null),
                            ConstantVector.of(DOUBLE, Value.of(standardError), 1)));

            assertThat(accumulator.getResults(0, 1).getValue(0)).isEqualTo(Value.of(expected.cardinality()));
        }
    }

    @Test
    void sketchesOfDifferentSizesAreNotMerged() {
        assertThatThrownBy(() -> accumulateRange(0, 5, 0.1)
                        .merge(new int[1], accumulateRange(0, 5, 0.01).getStates(0, 1)))
                .hasMessageContaining("must be the same");
    }

    private static Accumulator accumulateRange(int start, int end, double standardError) {
        int rowCount = end - start;
        Accumulator accumulator = new HyperLogLogAccumulator(BIGINT);
        accumulator.ensureGroupCount(1);
        accumulator.addToGroup(
                0,
                new Batch(
                        rowCount,
                        new LongVector(rowCount, LongStream.range(start, end).toArray(), null),
                        ConstantVector.of(DOUBLE, Value.of(standardError), rowCount)));
        return accumulator;
    }
}
