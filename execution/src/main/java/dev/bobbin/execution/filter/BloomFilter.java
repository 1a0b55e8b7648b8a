package dev.bobbin.execution.filter;

import com.google.common.math.IntMath;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.PartitionHasher;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.task.Parallelizer;
import java.util.List;

/** A Bloom filter that sets four bits of one 64-bit word for each key, so that a test is one memory access. */
final class BloomFilter implements KeySet {
    private static final int MIN_BITS_PER_KEY = 12;
    private static final int MIN_WORD_COUNT = 1 << 6;
    private static final int MAX_WORD_COUNT = 1 << 26;

    private final Type type;
    private final long[] words;
    private final long keyCount;

    BloomFilter(Type type, List<Vector> parts, Parallelizer parallelizer) {
        this.type = type;
        keyCount = parts.stream().mapToLong(Vector::size).sum();
        words = new long
                [IntMath.ceilingPowerOfTwo(
                        Math.clamp(keyCount * MIN_BITS_PER_KEY / Long.SIZE, MIN_WORD_COUNT, MAX_WORD_COUNT))];
        long[][] hashes = new long[parts.size()][];
        parallelizer.runUnits(hashes.length, part -> {
            hashes[part] = new long[parts.get(part).size()];
            new PartitionHasher().hashColumn(type, parts.get(part), hashes[part]);
        });
        for (long[] partHashes : hashes) {
            for (long hash : partHashes) {
                words[getWordIndex(hash, words.length)] |= getBits(hash);
            }
        }
    }

    BloomFilter(Type type, SavedWords saved) {
        this.type = type;
        words = saved.getWords();
        keyCount = saved.isEmpty() ? 0 : Long.MAX_VALUE;
    }

    static int getWordIndex(long hash, int wordCount) {
        return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
    }

    static long getBits(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
    }

    @Override
    public Tester createTester() {
        return new Tester() {
            private final PartitionHasher hasher = new PartitionHasher();
            private long[] hashes = new long[0];
            private long[] loadedWords = new long[0];

            @Override
            public void test(Vector keys, int[] flags) {
                hashes = Buffers.ensureLength(hashes, keys.size());
                loadedWords = Buffers.ensureLength(loadedWords, keys.size());
                hasher.hashColumn(type, keys, hashes);
                testHashes(hashes, keys.size(), loadedWords, flags);
            }
        };
    }

    private void testHashes(long[] hashes, int count, long[] loadedWords, int[] flags) {
        for (int row = 0; row < count; row++) {
            loadedWords[row] = words[getWordIndex(hashes[row], words.length)];
        }
        for (int row = 0; row < count; row++) {
            long missingBits = getBits(hashes[row]) & ~loadedWords[row];
            flags[row] = (int) (~(missingBits | -missingBits) >> 32);
        }
    }

    @Override
    public long getKeyCount() {
        return keyCount;
    }

    @Override
    public long getSizeBytes() {
        return (long) Long.BYTES * words.length;
    }
}
