package dev.bobbin.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.spi.write.SaveMode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedFileTest {
    /** With {@code -Ddamage.stride=1}, the test flips every bit of every file. */
    private static final int MAX_STRIDE_BITS = Integer.getInteger("damage.stride", Integer.MAX_VALUE);

    private static final int SAMPLES_PER_FILE = 60;

    @TempDir
    private Path directory;

    /** A metadata file must fail at any damage, since a changed bound or count would show only under some filter. */
    @ParameterizedTest
    @ValueSource(strings = {".*parquet", ".*-m\\d+.avro", "snap-.*", "00001-.*metadata.json", "\\d+.json"})
    void damagedFileGivesTheExactRowsOrANamedError(String namePattern) throws IOException {
        Lakehouse lake = connect();
        lake.createSchema("s");
        lake.execute(lake.prepareCreate(
                "t",
                Lakehouse.defineTable(
                        List.of(new Column("id", SimpleType.BIGINT), new Column("part", SimpleType.BIGINT))),
                SaveMode.FAIL,
                LongStream.range(0, 40)
                        .mapToObj(id -> List.<Value>of(Value.of(id), id % 7 == 0 ? Value.NULL : Value.of(id % 2)))
                        .toList()));
        Path oldManifestList = Iterables.getOnlyElement(listFiles("snap-.*"));
        lake.execute(lake.prepareRowDelete("t", Expression.TRUE, List.of(List.of(3, 5, 8))));
        Files.delete(oldManifestList);
        List<List<Value>> expectedRows = lake.readRows("t");
        assertThat(expectedRows).hasSize(37);
        assertThat(listFiles(namePattern)).isNotEmpty();

        SplittableRandom random = new SplittableRandom(1);
        for (Path file : listFiles(namePattern)) {
            byte[] content = Files.readAllBytes(file);
            int bitCount = content.length * Byte.SIZE;
            int stride = Math.min(MAX_STRIDE_BITS, 2 * bitCount / SAMPLES_PER_FILE);
            for (int bit = 0; bit < bitCount; bit += 1 + random.nextInt(stride)) {
                byte[] flipped = content.clone();
                flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                for (byte[] damaged : bit % Byte.SIZE == 0
                        ? List.of(flipped, Arrays.copyOf(content, bit / Byte.SIZE))
                        : List.of(flipped)) {
                    Files.write(file, damaged);
                    assertThat(readRowsOrErrorName())
                            .as("bit %d of %s, with %d bytes", bit, file, damaged.length)
                            .isIn(
                                    "FILE_CORRUPT",
                                    "FILE_CHANGED",
                                    namePattern.endsWith("parquet") ? expectedRows : "ICEBERG_CATALOG_UNREADABLE");
                }
            }
            Files.write(file, content);
        }
    }

    /** A script that parses a file and writes it again keeps the unknown property, but not its layout. */
    @Test
    void rewrittenFileWithACopiedChecksumIsReadable() throws IOException {
        Path json = Files.writeString(
                directory.resolve("1.metadata.json"), "{\"bobbin-checksum\": \"01234567\", \"format-version\": 2}");
        // Here the property is the first of two entries in one block of the header's map.
        Path avro = Files.writeString(
                directory.resolve("1-m0.avro"),
                "Obj\1\4\36bobbin-checksum\20abcdefab\26avro.schema\14\"null\"\0" + "s".repeat(16));
        for (Path file : List.of(json, avro)) {
            assertThat(new StorageFileIo(new LocalStorage())
                            .newInputFile(file.toString(), Files.size(file))
                            .newStream())
                    .hasBinaryContent(Files.readAllBytes(file));
        }
    }

    @Test
    void manifestListOfAnotherEngineLeavesNoAvroReaderInTheHeap() throws IOException, JMException {
        Path file = directory.resolve("snap.avro");
        Schema schema =
                SchemaBuilder.record("entry").fields().requiredLong("size").endRecord();
        try (DataFileWriter<Object> writer = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
            writer.create(schema, file.toFile())
                    .append(new GenericRecordBuilder(schema).set("size", 1L).build());
        }
        long startCount = countLiveAvroReaders();
        for (int index = 0; index < 500; index++) {
            new StorageFileIo(new LocalStorage())
                    .newInputFile(file.toString())
                    .newStream()
                    .close();
        }

        assertThat(countLiveAvroReaders() - startCount).isLessThan(100);
    }

    private static long countLiveAvroReaders() throws JMException {
        String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {null},
                        new String[] {String[].class.getName()});
        return histogram
                .lines()
                .filter(line -> line.endsWith("FastReaderBuilder$RecordReader"))
                .mapToLong(line -> Long.parseLong(line.replaceFirst(".*: +(\\d+) .*", "$1")))
                .sum();
    }

    /** Each read has caches of its own. */
    private Object readRowsOrErrorName() {
        try {
            return connect().readRows("t");
        } catch (RuntimeException e) {
            return Failure.from(e).name();
        }
    }

    private List<Path> listFiles(String namePattern) throws IOException {
        return Lakehouse.listFiles(directory, "").stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .toList();
    }

    private Lakehouse connect() {
        return Lakehouse.connect(Map.of("type", "iceberg", "location", directory.toString()));
    }
}
