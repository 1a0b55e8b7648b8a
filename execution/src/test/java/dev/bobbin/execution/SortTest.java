package dev.bobbin.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.node.Sort;
import dev.bobbin.plan.node.SortKey;
import dev.bobbin.plan.stage.StageOutput;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class SortTest {
    @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
    void isStableWithAnyMemoryAndLimit(@ForAll Random random) {
        TestRows table = generateTable(random);
        List<SortKey> keys = chooseKeys(random, table);
        Long limit = random.nextBoolean() ? null : RandomValues.pick(random, List.of(0L, 1L, 10L, 700L, 100_000L));
        TestStage stage = new TestStage();

        TestRows.assertSameOrder(
                stage.run(
                        new Sort(stage.addExchange(table), keys, limit),
                        random.nextBoolean() ? TestStage.TINY_MEMORY_BYTES : TestStage.AMPLE_MEMORY_BYTES),
                table.sortRowNumbers(keys).stream()
                        .limit(limit == null ? Long.MAX_VALUE : limit)
                        .map(table.rows()::get)
                        .toList());
    }

    @Test
    void topRowsDoNotSpill() {
        TestStage stage = new TestStage();
        Sort sort = new Sort(
                stage.addExchange(TestRows.ofSequence(0, 1, 200_000)), List.of(new SortKey(0, false, false)), 2L);

        assertThat(stage.run(sort, 1 << 20))
                .isEqualTo(TestRows.ofSequence(199_999, -1, 2).rows());
        assertThat(stage.getSpilledBytes()).isZero();
    }

    /** The limit's rows alone exceed the memory. In random order, about a sixth of all rows are among the best when they arrive. */
    @Test
    void topRowsWithLongValuesSpillOnlyCandidates() {
        Random random = new Random(1);
        TestRows table = new TestRows(
                List.of(SimpleType.BIGINT, SimpleType.VARBINARY),
                Stream.generate(() -> {
                            byte[] payload = new byte[1000];
                            random.nextBytes(payload);
                            return List.<Value>of(Value.of(random.nextInt(5000)), new Value.BytesValue(payload));
                        })
                        .limit(50_000)
                        .toList());
        List<SortKey> keys = List.of(new SortKey(0, true, false));
        TestStage stage = new TestStage();

        TestRows.assertSameOrder(
                stage.run(new Sort(stage.addExchange(table), keys, 2000L), 2 << 20),
                table.sortRowNumbers(keys).stream()
                        .limit(2000)
                        .map(table.rows()::get)
                        .toList());
        assertThat(stage.getSpilledBytes()).isBetween(2_000_000L, 25_000_000L);
    }

    @Property(tries = 60, seed = "2", shrinking = ShrinkingMode.OFF)
    void rangePartitionsFollowTheOrder(@ForAll Random random) {
        TestRows table = generateTable(random);
        List<SortKey> keys = chooseKeys(random, table);
        int[] partitions = partitionByRange(
                table, table.rows().subList(0, random.nextInt(table.rows().size() + 1)), keys, 1 + random.nextInt(20));

        Comparator<Integer> order = table.createComparator(keys);
        List<Integer> sortedRows = table.sortRowNumbers(keys);
        List<Integer> rowsByPartition = sortedRows.stream()
                .sorted(Comparator.comparingInt(row -> partitions[row]))
                .toList();
        for (int i = 0; i < sortedRows.size(); i++) {
            assertThat(order.compare(rowsByPartition.get(i), sortedRows.get(i))).isZero();
        }
    }

    @Test
    void rangePartitionsAreEven() {
        TestRows table = TestRows.ofSequence(0, 1, 1000);
        int[] partitions = partitionByRange(table, table.rows(), List.of(new SortKey(0, true, false)), 5);

        assertThat(Arrays.stream(partitions)
                        .boxed()
                        .collect(Collectors.groupingBy(partition -> partition, Collectors.counting()))
                        .values())
                .hasSize(5)
                .allMatch(rowCount -> Math.abs(rowCount - 200) <= 1);
    }

    @Test
    void rowsThatTieAreSpreadOverRangePartitions() {
        TestRows table = TestRows.ofSequence(7, 0, 900);
        int[] partitions = partitionByRange(table, table.rows(), List.of(new SortKey(0, true, false)), 5);

        assertThat(Arrays.stream(partitions)
                        .boxed()
                        .collect(Collectors.groupingBy(partition -> partition, Collectors.counting())))
                .isEqualTo(Map.of(1, 300L, 2, 300L, 3, 300L));
    }

    private static int[] partitionByRange(
            TestRows table, List<List<Value>> sample, List<SortKey> keys, int partitionCount) {
        TestStage stage = new TestStage();
        StageOutput output = new StageOutput.Range(
                keys,
                partitionCount,
                stage.addSharedInput(new TestRows(table.types(), sample), 2).sharedInputId());
        int[] partitions = new int[table.rows().size()];
        try (StageExecution execution =
                        new StageExecution(stage.createFragment(stage.addExchange(table), output, 1 << 20));
                TestStage.Environment environment = stage.createEnvironment(0, () -> {})) {
            execution.createPartitioner(environment).assignPartitions(table.toBatch(), partitions);
        }
        return partitions;
    }

    private static TestRows generateTable(Random random) {
        int rowCount = RandomValues.pick(random, List.of(0, 1, 50, 3000, 8000));
        return TestRows.generate(
                        random,
                        Stream.generate(() -> RandomValues.choose(random, rowCount))
                                .limit(1 + random.nextInt(3))
                                .toList(),
                        rowCount)
                .withRowNumbers();
    }

    private static List<SortKey> chooseKeys(Random random, TestRows table) {
        return IntStream.range(0, table.types().size() - 1)
                .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
    }
}
