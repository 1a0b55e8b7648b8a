package dev.bobbin.formats.orc;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.bobbin.core.vector.Value;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hive.common.type.HiveDecimal;
import org.apache.hadoop.hive.ql.exec.vector.BytesColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DecimalColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.DoubleColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ListColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.LongColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.MapColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.MultiValuedColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.StructColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.OrcFile;
import org.apache.orc.OrcProto;
import org.apache.orc.TypeDescription;
import org.apache.orc.Writer;

/** Writes files with orc-core, the library of Hive and Spark. */
final class OrcFiles {
    private OrcFiles() {}

    static void writeFile(Path file, String schema, Map<String, String> options, List<List<Value>> rows)
            throws IOException {
        Configuration configuration = new Configuration(false);
        options.forEach(configuration::set);
        TypeDescription type = TypeDescription.fromString(schema);
        Files.createDirectories(file.getParent());
        try (RawLocalFileSystem fileSystem = new RawLocalFileSystem()) {
            fileSystem.initialize(URI.create("file:///"), configuration);
            try (Writer writer = OrcFile.createWriter(
                    new org.apache.hadoop.fs.Path(file.toUri()),
                    OrcFile.writerOptions(configuration)
                            .setSchema(type)
                            .fileSystem(fileSystem)
                            .useUTCTimestamp(true))) {
                for (List<List<Value>> group : Lists.partition(rows, 1000)) {
                    VectorizedRowBatch batch = type.createRowBatch();
                    for (List<Value> row : group) {
                        setFields(batch.cols, batch.size++, row);
                    }
                    writer.addRowBatch(batch);
                }
            }
        }
    }

    /** Gives an uncompressed file the footer of an old library, which names no calendar, with the user metadata {@code key}. */
    static void removeCalendar(Path file, int writerVersion, String key) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int footerEnd = bytes.length - 1 - bytes[bytes.length - 1];
        OrcProto.PostScript postscript =
                OrcProto.PostScript.parseFrom(Arrays.copyOfRange(bytes, footerEnd, bytes.length - 1));
        int footerStart = footerEnd - (int) postscript.getFooterLength();
        byte[] footer = OrcProto.Footer.parseFrom(Arrays.copyOfRange(bytes, footerStart, footerEnd)).toBuilder()
                .clearCalendar()
                .addMetadata(OrcProto.UserMetadataItem.newBuilder().setName(key))
                .build()
                .toByteArray();
        byte[] tail = postscript.toBuilder()
                .setFooterLength(footer.length)
                .setWriterVersion(writerVersion)
                .build()
                .toByteArray();
        Files.write(
                file, Bytes.concat(Arrays.copyOf(bytes, footerStart), footer, tail, new byte[] {(byte) tail.length}));
    }

    private static void setFields(ColumnVector[] vectors, int row, List<Value> values) {
        for (int index = 0; index < vectors.length; index++) {
            setValue(vectors[index], row, values.get(index));
        }
    }

    private static void setValue(ColumnVector vector, int row, Value value) {
        switch (value) {
            case Value.NullValue _ -> {
                vector.noNulls = false;
                vector.isNull[row] = true;
            }
            case Value.BooleanValue(boolean flag) -> ((LongColumnVector) vector).vector[row] = flag ? 1 : 0;
            case Value.LongValue(long micros)
            when vector instanceof TimestampColumnVector times -> {
                times.setIsUTC(true);
                times.time[row] = Math.floorDiv(micros, 1000);
                times.nanos[row] = Math.floorMod(micros, 1_000_000) * 1000;
            }
            case Value.LongValue(long number)
            when vector instanceof DecimalColumnVector -> setValue(vector, row, Value.of(BigInteger.valueOf(number)));
            case Value.LongValue(long number) -> ((LongColumnVector) vector).vector[row] = number;
            case Value.Int128Value(long micros, long picos)
            when vector instanceof TimestampColumnVector times -> {
                setValue(vector, row, Value.of(micros));
                times.nanos[row] += (int) (picos >>> 32) / 1000;
            }
            case Value.Int128Value number ->
                ((DecimalColumnVector) vector)
                        .set(row, HiveDecimal.create(number.toBigInteger(), ((DecimalColumnVector) vector).scale));
            case Value.DoubleValue(double number) -> ((DoubleColumnVector) vector).vector[row] = number;
            case Value.BytesValue(byte[] bytes) -> ((BytesColumnVector) vector).setRef(row, bytes, 0, bytes.length);
            case Value.RowValue(List<Value> fields) -> setFields(((StructColumnVector) vector).fields, row, fields);
            case Value.ArrayValue(List<Value> elements) -> {
                ListColumnVector list = (ListColumnVector) vector;
                setElements(list.child, addRange(list, row, elements.size()), elements);
            }
            case Value.MapValue(List<Value> keys, List<Value> values) -> {
                MapColumnVector map = (MapColumnVector) vector;
                int start = addRange(map, row, keys.size());
                setElements(map.keys, start, keys);
                setElements(map.values, start, values);
            }
        }
    }

    private static int addRange(MultiValuedColumnVector vector, int row, int length) {
        vector.offsets[row] = vector.childCount;
        vector.lengths[row] = length;
        vector.childCount += length;
        return vector.childCount - length;
    }

    private static void setElements(ColumnVector vector, int start, List<Value> elements) {
        if (vector.isNull.length < start + elements.size()) {
            vector.ensureSize(2 * (start + elements.size()), true);
        }
        for (int index = 0; index < elements.size(); index++) {
            setValue(vector, start + index, elements.get(index));
        }
    }
}
