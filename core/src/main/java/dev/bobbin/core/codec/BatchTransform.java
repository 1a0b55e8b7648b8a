package dev.bobbin.core.codec;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.NullFiller;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorGatherer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts batches to their stored columns: the codes of each column that has a {@link ColumnTransform}, and the other columns. */
final class BatchTransform {
    /** Text that repeats more is smaller as dictionary IDs. */
    private static final double MIN_DISTINCT_FRACTION = 0.9;

    static final int MIN_SAMPLE_ROW_COUNT = 256;

    private final @Nullable ColumnTransform[] transforms;

    /** By column, the index of its first stored column, and then their count. */
    private final int[] storedStarts;

    private final long[][][] codes;
    private final VectorGatherer[] flatteners;
    private final NullFiller nullFiller = new NullFiller();
    private long[] filledValues = new long[0];
    private int[] filledBuckets = new int[0];

    private BatchTransform(@Nullable ColumnTransform[] transforms) {
        this.transforms = transforms;
        storedStarts = new int[transforms.length + 1];
        codes = new long[transforms.length][][];
        flatteners = new VectorGatherer[transforms.length];
        for (int column = 0; column < transforms.length; column++) {
            ColumnTransform transform = transforms[column];
            storedStarts[column + 1] = storedStarts[column] + (transform == null ? 1 : transform.getCodeCount());
            if (transform != null) {
                codes[column] = new long[transform.getCodeCount()][0];
                flatteners[column] = new VectorGatherer();
            }
        }
    }

    static BatchTransform createIdentity(int columnCount) {
        return new BatchTransform(new ColumnTransform[columnCount]);
    }

    /** Chooses the transforms that suit {@code sample}, whose rows are hashed by {@code keyColumns} to {@code hashBits}. */
    static BatchTransform infer(Batch sample, List<Integer> keyColumns, int hashBits) {
        @Nullable ColumnTransform[] transforms = new ColumnTransform[sample.columns().length];
        for (int column = 0; column < transforms.length; column++) {
            Vector values = sample.getColumn(column);
            int keyBits = keyColumns.equals(List.of(column)) ? hashBits : 0;
            if (values.getBase() instanceof LongVector && keyBits > 0) {
                transforms[column] = IntegerKeyTransform.tryCreate((LongVector) removeNulls(values), keyBits);
            } else if (values.getBase() instanceof BytesVector) {
                transforms[column] = inferForText((BytesVector) removeNulls(values), keyBits);
            }
        }
        return new BatchTransform(transforms);
    }

    private static FlatVector removeNulls(Vector values) {
        if (!values.mayHaveNulls()) {
            return values.flatten();
        }
        int[] rows = IntStream.range(0, values.size())
                .filter(row -> !values.isNull(row))
                .toArray();
        return values.gather(rows, rows.length).flatten();
    }

    private static @Nullable ColumnTransform inferForText(BytesVector sample, int keyBits) {
        if (sample.findCommonLength() < 0) {
            return null;
        }
        long[] hashes = new long[sample.size()];
        ValueHasher.hashColumn(VarcharType.VARCHAR, sample, hashes);
        int distinctCount = new FrameDictionary().numberKeys(hashes, hashes.length);
        if (distinctCount < MIN_SAMPLE_ROW_COUNT / 2
                || (keyBits == 0 && distinctCount < MIN_DISTINCT_FRACTION * hashes.length)) {
            return null;
        }
        IdentifierLayout layout = IdentifierLayout.infer(sample, keyBits);
        return layout == null ? null : new IdentifierTransform(keyBits, layout.toBytes());
    }

    int getColumnCount() {
        return transforms.length;
    }

    @Nullable
    ColumnTransform getTransform(int column) {
        return transforms[column];
    }

    /** Returns the index of the first stored column of {@code column}, which may also be the column count. */
    int getStoredStart(int column) {
        return storedStarts[column];
    }

    IntStream listStoredColumns(int column) {
        return IntStream.range(storedStarts[column], storedStarts[column + 1]);
    }

    List<Type> getStoredTypes(List<Type> types) {
        return IntStream.range(0, types.size())
                .boxed()
                .<Type>flatMap(column -> listStoredColumns(column)
                        .mapToObj(_ -> transforms[column] == null ? types.get(column) : SimpleType.BIGINT))
                .toList();
    }

    /** Returns the stored columns, which are valid until the next call, or null if a transform does not suit the values. */
    @Nullable
    Batch tryApply(Batch batch, int[] buckets) {
        Vector[] stored = new Vector[storedStarts[transforms.length]];
        for (int column = 0; column < transforms.length; column++) {
            if (!tryApply(column, batch.getColumn(column), buckets, stored)) {
                return null;
            }
        }
        return new Batch(batch.rowCount(), stored);
    }

    /** Returns the transforms that suit {@code batch} too. */
    BatchTransform retainApplicable(Batch batch, int[] buckets) {
        Vector[] stored = new Vector[storedStarts[transforms.length]];
        @Nullable ColumnTransform[] retained = new ColumnTransform[transforms.length];
        for (int column = 0; column < transforms.length; column++) {
            retained[column] = tryApply(column, batch.getColumn(column), buckets, stored) ? transforms[column] : null;
        }
        return new BatchTransform(retained);
    }

    private boolean tryApply(int column, Vector values, int[] buckets, Vector[] stored) {
        ColumnTransform transform = transforms[column];
        if (transform == null) {
            stored[storedStarts[column]] = values;
            return true;
        }
        int count = values.size();
        FlatVector flat = flatteners[column].flatten(values);
        for (int index = 0; index < codes[column].length; index++) {
            codes[column][index] = Buffers.ensureLength(codes[column][index], count);
            stored[storedStarts[column] + index] = new LongVector(count, codes[column][index], flat.nulls());
        }
        if (nullFiller.findNullRows(flat.nulls(), count) == count) {
            return true;
        }
        filledBuckets = nullFiller.fillInts(buckets, filledBuckets);
        filledValues = Buffers.ensureLength(filledValues, count);
        FlatVector filled = flat instanceof BytesVector text
                ? nullFiller.fillText(text)
                : new LongVector(count, nullFiller.fillLongs(((LongVector) flat).values(), filledValues), null);
        return transform.tryApply(filled, filledBuckets, codes[column]);
    }
}
