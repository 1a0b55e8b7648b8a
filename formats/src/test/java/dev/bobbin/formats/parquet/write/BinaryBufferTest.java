package dev.bobbin.formats.parquet.write;

import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

class BinaryBufferTest {
    private static final FieldDefinition FIELD = new FieldDefinition("text", 1, false, VARCHAR, 0, List.of());

    @Property(tries = 100, seed = "1")
    void pagesDoNotDependOnTheEncodingOfTheirBatches(@ForAll long seed) {
        Random random = new Random(seed);
        BinaryBuffer mixed = new BinaryBuffer(FIELD, 0);
        BinaryBuffer flat = new BinaryBuffer(FIELD, 0);
        for (int page = 0; page < 3; page++) {
            for (int batch = random.nextInt(5); batch >= 0; batch--) {
                FlatVector entries = Vector.of(
                                VARCHAR,
                                random.ints(1 + random.nextInt(20), 0, 30)
                                        .mapToObj(length -> Value.of("x".repeat(length)))
                                        .toList())
                        .flatten();
                int[] rows = random.ints(random.nextInt(60), 0, entries.size()).toArray();
                mixed.append(entries, rows, rows.length);
                flat.append(
                        entries.gather(rows, rows.length).flatten(),
                        Buffers.fillSequence(new int[rows.length], 0, rows.length),
                        rows.length);
            }
            boolean usesDictionary = random.nextBoolean();
            assertThat(finishPage(mixed, usesDictionary))
                    .usingRecursiveComparison()
                    .isEqualTo(finishPage(flat, usesDictionary));
        }
    }

    private record Page(long plainSizeBytes, int[] indexes, byte[] bytes, LeafStatistics statistics) {}

    private static Page finishPage(BinaryBuffer buffer, boolean usesDictionary) {
        long plainSizeBytes = buffer.getPlainSizeBytes();
        int[] indexes = new int[buffer.getValueCount()];
        OutputBuffer output = new OutputBuffer();
        if (usesDictionary) {
            buffer.writeDictionary(buffer.encodeIndexes(indexes, Integer.MAX_VALUE), output);
        } else {
            buffer.writeValues(Encoding.PLAIN, output);
        }
        LeafStatistics statistics = new LeafStatistics(new SchemaElement("text").setType(Type.BYTE_ARRAY));
        buffer.finishPage(usesDictionary ? indexes : null, statistics);
        return new Page(plainSizeBytes, indexes, Arrays.copyOf(output.getArray(), output.getSize()), statistics);
    }
}
