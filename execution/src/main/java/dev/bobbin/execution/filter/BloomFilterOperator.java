package dev.bobbin.execution.filter;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.PartitionHasher;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.plan.node.BloomFilterWords;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Builds one morsel's part of a saved Bloom filter. It holds only the pages that the morsel's range of hashes falls in. */
public final class BloomFilterOperator {
    private static final int PAGE_WORD_COUNT = 1024;

    private BloomFilterOperator() {}

    public static BatchSource open(BloomFilterWords node, BatchSource input) {
        return Sources.runAfter(
                Sources.defer(() -> {
                    long[][] pages = buildPages(node, input);
                    return Sources.concatenate(
                            pages.length,
                            index -> pages[index] == null
                                    ? Sources.empty()
                                    : Sources.split(listWords(index, pages[index])));
                }),
                input::close);
    }

    private static long[][] buildPages(BloomFilterWords node, BatchSource input) {
        Type type = node.input().getOutputTypes().getFirst();
        long[][] pages = new long[Math.ceilDiv(node.wordCount(), PAGE_WORD_COUNT)][];
        PartitionHasher hasher = new PartitionHasher();
        long[] hashes = new long[0];
        for (Batch batch = input.next(); batch != null; batch = input.next()) {
            hashes = Buffers.ensureLength(hashes, batch.rowCount());
            hasher.hashColumn(type, batch.getColumn(0), hashes);
            addHashes(hashes, batch.rowCount(), node.wordCount(), pages);
        }
        return pages;
    }

    private static void addHashes(long[] hashes, int count, int wordCount, long[][] pages) {
        for (int row = 0; row < count; row++) {
            int wordIndex = BloomFilter.getWordIndex(hashes[row], wordCount);
            int pageIndex = wordIndex / PAGE_WORD_COUNT;
            if (pages[pageIndex] == null) {
                pages[pageIndex] = new long[PAGE_WORD_COUNT];
            }
            pages[pageIndex][wordIndex % PAGE_WORD_COUNT] |= BloomFilter.getBits(hashes[row]);
        }
    }

    private static Batch listWords(int pageIndex, long[] page) {
        long[] indexes = IntStream.range(0, page.length)
                .filter(index -> page[index] != 0)
                .mapToLong(index -> (long) pageIndex * PAGE_WORD_COUNT + index)
                .toArray();
        long[] words = Arrays.stream(page).filter(word -> word != 0).toArray();
        return new Batch(
                words.length,
                new Vector[] {new LongVector(words.length, indexes, null), new LongVector(words.length, words, null)});
    }
}
