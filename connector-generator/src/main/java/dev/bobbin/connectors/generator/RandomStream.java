package dev.bobbin.connectors.generator;

/** Counter-based randomness: each result is a function of the seed and an index, so any row is computed alone. */
record RandomStream(long seed) {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    /** Returns a stream that is independent of this one and of those with other names. */
    RandomStream derive(String name) {
        return new RandomStream(getLong(name.hashCode()));
    }

    /** Returns 64 random bits, from the SplitMix64 finalizer. */
    long getLong(long index) {
        long bits = seed + index * GOLDEN_GAMMA;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Returns a uniform value in {@code [0, bound)}. */
    int getInt(long index, int bound) {
        return (int) Math.unsignedMultiplyHigh(getLong(index), bound);
    }

    /** Returns a uniform value in {@code [0, 1)}. */
    double getDouble(long index) {
        return (getLong(index) >>> 11) * 0x1p-53;
    }

    /** Returns a value in {@code [0, bound)} whose probability falls with its square root. */
    long getSkewed(long index, long bound) {
        double uniform = getDouble(index);
        return (long) (uniform * uniform * bound);
    }

    /** Returns the index of the first of the ascending {@code cumulativePercents} that exceeds a random percentile. */
    int getWeighted(long index, int[] cumulativePercents) {
        int percentile = getInt(index, 100);
        int choice = 0;
        for (int percent : cumulativePercents) {
            choice += percentile >= percent ? 1 : 0;
        }
        return choice;
    }

    /** Returns the image of {@code index} under a random permutation of {@code [0, size)}, by cycle walking. */
    long permute(long index, long size) {
        int bitCount = Math.max(2, Long.SIZE - Long.numberOfLeadingZeros(size - 1));
        long mask = (1L << bitCount) - 1;
        int shift = (bitCount + 1) / 2;
        long image = index;
        do {
            image = ((image + seed) * GOLDEN_GAMMA) & mask;
            image = ((image ^ (image >>> shift)) * 0xBF58476D1CE4E5B9L) & mask;
            image = ((image ^ (image >>> shift)) * 0x94D049BB133111EBL) & mask;
            image ^= image >>> shift;
        } while (image >= size);
        return image;
    }
}
