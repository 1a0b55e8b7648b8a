package dev.bobbin.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.buffer.PartitionBuffer;
import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.core.result.StoredPage;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final List<Type> TYPES = List.of(
            SimpleType.BIGINT,
            SimpleType.DOUBLE,
            SimpleType.BOOLEAN,
            new DecimalType(38, 2),
            VarcharType.VARCHAR,
            new ArrayType(VarcharType.VARCHAR),
            new MapType(SimpleType.BIGINT, new ArrayType(SimpleType.DOUBLE)),
            RowType.of(List.of(SimpleType.BIGINT, VarcharType.VARCHAR)));

    @Property(tries = 60, seed = "1")
    void eachPartitionDecodesToItsRowsInOrder(@ForAll long seed) {
        Random random = new Random(seed);
        int partitionCount = 1 + random.nextInt(random.nextBoolean() ? 2 : 20);
        List<Integer> outputColumns =
                random.ints(1 + random.nextInt(10), 0, TYPES.size()).boxed().toList();
        PartitionBuffer buffer = new PartitionBuffer(TYPES, partitionCount, 1L << random.nextInt(26));
        List<List<List<Value>>> expected = Stream.<List<List<Value>>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        for (int batchIndex = random.nextInt(5); batchIndex > 0; batchIndex--) {
            int rowCount = 1 + random.nextInt(random.nextInt(8) == 0 ? 12_000 : 300);
            Batch batch = new Batch(
                    rowCount,
                    TYPES.stream()
                            .map(type -> generateVector(type, rowCount, random))
                            .toArray(Vector[]::new));
            int[] partitions = random.ints(rowCount, 0, partitionCount).toArray();
            buffer.add(batch, partitions);
            IntStream.range(0, rowCount)
                    .forEach(row -> expected.get(partitions[row])
                            .add(outputColumns.stream()
                                    .map(column -> batch.getColumn(column).getValue(row))
                                    .toList()));
        }
        List<List<List<Value>>> actual = Stream.<List<List<Value>>>generate(ArrayList::new)
                .limit(partitionCount)
                .toList();
        new PartitionedEncoder(TYPES.size(), List.of()).encode(buffer, partitionCount, (partition, rowCount, data) -> {
            List<List<Value>> rows = decodeRows(TYPES, data, outputColumns);
            assertThat(rows).hasSize(rowCount);
            actual.get(partition).addAll(rows);
        });
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void numbersTakeOnlyTheBitsOfTheirRange() {
        ByteSink sink = new ByteSink();
        long[] values = new Random(1)
                .longs(1024, 0, 1024)
                .map(value -> 5_000_000_000L + value)
                .toArray();

        new BatchEncoder(1).encode(new Batch(values.length, new LongVector(values.length, values, null)), sink);

        assertThat(sink.size()).isBetween(1280, 1300);
    }

    @Test
    void resultPagesAreCompressedUnlessSmall() {
        for (int rowCount : new int[] {0, 1, 50_000}) {
            byte[] page = IntStream.range(0, rowCount)
                    .mapToObj("[%d,\"DELIVERED\"],"::formatted)
                    .collect(Collectors.joining())
                    .getBytes(UTF_8);
            ByteBuffer stored =
                    StoredPage.create(new ResultEncoder.Page(page, rowCount)).encode();
            // The header has the JSON's size, a row offset, a page count and three sizes.
            int headerBytes = Long.BYTES + 5 * Integer.BYTES;
            if (rowCount <= 1) {
                assertThat(stored.remaining()).isEqualTo(headerBytes + page.length);
            } else {
                assertThat(stored.remaining()).isLessThan(32 + page.length / 5);
            }
            byte[] storedBytes = new byte[stored.remaining()];
            stored.get(storedBytes);
            assertThat(StoredPage.decode(storedBytes).toJson()).isEqualTo(page);
        }
    }

    static List<List<Value>> decodeRows(List<Type> types, ByteBuffer block, List<Integer> outputColumns) {
        Iterator<ByteBuffer> blocks = List.of(block).iterator();
        List<List<Value>> rows = new ArrayList<>();
        try (BlockSource source = new BlockSource(types, outputColumns) {
            @Override
            protected ByteBuffer nextBlock() {
                return blocks.hasNext() ? blocks.next() : null;
            }

            @Override
            public void close() {}
        }) {
            for (Batch batch = source.next(); batch != null; batch = source.next()) {
                rows.addAll(listRows(batch));
            }
        }
        return rows;
    }

    static List<List<Value>> listRows(Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> Stream.of(batch.columns())
                        .map(column -> column.getValue(row))
                        .toList())
                .toList();
    }

    private static Vector generateVector(Type type, int size, Random random) {
        double nullFraction = new double[] {0, 0, 0.3, 1}[random.nextInt(4)];
        int shift = random.nextInt(64);
        int encoding = random.nextInt(5);
        int entryCount = encoding < 2 ? 1 + random.nextInt(40) : size;
        List<Value> values = Stream.generate(() -> generateValue(type, nullFraction, shift, random))
                .limit(entryCount)
                .toList();
        return switch (encoding) {
            case 0 -> ConstantVector.of(type, values.getFirst(), size);
            case 1 ->
                new DictionaryVector(
                        size,
                        Vector.of(type, values),
                        random.ints(size, 0, entryCount).toArray());
            default -> Vector.of(type, values);
        };
    }

    private static Value generateValue(Type type, double nullFraction, int shift, Random random) {
        if (random.nextDouble() < nullFraction) {
            return Value.NULL;
        }
        long number = random.nextLong() >> shift;
        return switch (type) {
            case ArrayType array ->
                new Value.ArrayValue(Stream.generate(() -> generateValue(array.elementType(), 0.2, shift, random))
                        .limit(random.nextInt(3))
                        .toList());
            case MapType map ->
                new Value.MapValue(
                        List.of(Value.of(number)), List.of(generateValue(map.valueType(), 0.2, shift, random)));
            case RowType row ->
                new Value.RowValue(row.getFieldTypes().stream()
                        .map(field -> generateValue(field, 0.2, shift, random))
                        .toList());
            case DecimalType _ -> new Value.Int128Value(shift % 2 == 0 ? number >> 63 : random.nextInt(), number);
            case VarcharType _ ->
                Value.of(
                        shift % 3 == 0
                                ? "%s%016x"
                                        .formatted("é".repeat(shift / 4), number)
                                        .substring(shift % 16)
                                : ("é" + number).repeat(random.nextInt(4)));
            case SimpleType.DOUBLE -> Value.of(number / 7.0);
            case SimpleType.BOOLEAN -> Value.of(number % 2 == 0);
            default -> Value.of(number);
        };
    }
}
