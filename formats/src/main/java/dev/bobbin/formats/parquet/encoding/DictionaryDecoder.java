package dev.bobbin.formats.parquet.encoding;

import static dev.bobbin.formats.parquet.page.ParquetErrors.checkFormat;

import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.formats.parquet.page.ByteRange;
import org.jspecify.annotations.Nullable;

/** Decodes indexes into a chunk's dictionary. */
public final class DictionaryDecoder implements ValueDecoder {
    /** Below one selected value in this many, extracting them one by one is faster than unpacking all. */
    private static final int SPARSE_RATIO = 3;

    private final FlatVector dictionary;
    private final HybridDecoder indexes;
    private final ScratchArrays scratch;

    public DictionaryDecoder(FlatVector dictionary, ByteRange input, ScratchArrays scratch) {
        this.dictionary = dictionary;
        this.scratch = scratch;
        // A page of nulls may lack even the bit width.
        indexes = input.length() == 0
                ? new HybridDecoder(input, 0)
                : new HybridDecoder(input.skipPrefix(1), input.data()[input.start()]);
    }

    @Override
    public void skip(int valueCount) {
        indexes.skip(valueCount);
    }

    @Override
    public DictionaryVector read(int valueCount, int @Nullable [] rows, int count) {
        int[] ids = scratch.getInts(valueCount);
        if (rows != null && count * SPARSE_RATIO < valueCount) {
            indexes.readSelected(valueCount, rows, count, ids);
        } else {
            indexes.read(ids, 0, valueCount);
            if (rows != null) {
                for (int i = 0; i < count; i++) {
                    ids[i] = ids[rows[i]];
                }
            }
        }
        checkIndexes(ids, count);
        return new DictionaryVector(count, dictionary, ids);
    }

    private void checkIndexes(int[] ids, int count) {
        int lastIndex = dictionary.size() - 1;
        int signs = 0;
        for (int i = 0; i < count; i++) {
            signs |= ids[i] | (lastIndex - ids[i]);
        }
        checkFormat(signs >= 0, "an index exceeds the dictionary");
    }
}
