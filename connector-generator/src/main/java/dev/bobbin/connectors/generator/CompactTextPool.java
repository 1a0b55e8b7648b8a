package dev.bobbin.connectors.generator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.UnsignedBytes;
import io.trino.tpch.Distribution;
import io.trino.tpch.Distributions;
import io.trino.tpch.RandomInt;
import io.trino.tpch.TextPool;

/**
 * The text that TPC-H comments are cut from. It stores only the random generator's state at intervals, and generates the sentences
 * of a comment again. That takes a fiftieth of the text's size, so the pool needs no share of a worker's memory.
 */
final class CompactTextPool extends TextPool {
    private static final int SEED = 933_588_178;

    /** The distance in the text between two entries of the index. */
    private static final int INDEX_STEP = 256;

    private static final Distributions DISTRIBUTIONS = Distributions.getDefaultDistributions();

    private final int size;

    /** For each step of the text, the seed of the sentence that covers its start, and how much earlier that sentence starts. */
    private final int[] sentenceSeeds;

    private final byte[] sentenceOffsets;

    CompactTextPool(int size) {
        super(0, DISTRIBUTIONS);
        this.size = size;
        sentenceSeeds = new int[Math.ceilDiv(size, INDEX_STEP)];
        sentenceOffsets = new byte[sentenceSeeds.length];
        SentenceWriter writer = new SentenceWriter(SEED);
        // The text has no space before its first word.
        int start = -1;
        for (int step = 0; step < sentenceSeeds.length; start += writer.text.length()) {
            int seed = writer.seed;
            writer.text.setLength(0);
            writer.appendSentence();
            for (; step < sentenceSeeds.length && step * INDEX_STEP < start + writer.text.length(); step++) {
                sentenceSeeds[step] = seed;
                sentenceOffsets[step] = UnsignedBytes.checkedCast((long) step * INDEX_STEP - start);
            }
        }
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public String getText(int begin, int end) {
        SentenceWriter writer = new SentenceWriter(sentenceSeeds[begin / INDEX_STEP]);
        int offset = begin % INDEX_STEP + Byte.toUnsignedInt(sentenceOffsets[begin / INDEX_STEP]);
        while (writer.text.length() < offset + end - begin) {
            writer.appendSentence();
        }
        return writer.text.substring(offset, offset + end - begin);
    }

    /** Extends the random generator, which shows its state only to a subclass. */
    private static final class SentenceWriter extends RandomInt {
        private final StringBuilder text = new StringBuilder(2 * INDEX_STEP);
        private int seed;

        SentenceWriter(int seed) {
            super(seed, Integer.MAX_VALUE);
            this.seed = seed;
        }

        @Override
        protected long nextRand() {
            seed = (int) super.nextRand();
            return seed;
        }

        private void appendSentence() {
            String symbols = DISTRIBUTIONS.getGrammars().randomValue(this);
            for (int i = 0; i < symbols.length(); i++) {
                switch (symbols.charAt(i)) {
                    case 'N' -> appendPhrase(DISTRIBUTIONS.getNounPhrase());
                    case 'V' -> appendPhrase(DISTRIBUTIONS.getVerbPhrase());
                    case 'P' -> {
                        appendWord(DISTRIBUTIONS.getPrepositions());
                        text.append(" the");
                        appendPhrase(DISTRIBUTIONS.getNounPhrase());
                    }
                    case 'T' -> text.append(DISTRIBUTIONS.getTerminators().randomValue(this));
                    default -> checkState(symbols.charAt(i) == ' ', "Unknown symbol in the sentence form %s", symbols);
                }
            }
        }

        private void appendPhrase(Distribution forms) {
            String symbols = forms.randomValue(this);
            for (int i = 0; i < symbols.length(); i++) {
                switch (symbols.charAt(i)) {
                    case 'A' -> appendWord(DISTRIBUTIONS.getArticles());
                    case 'D' -> appendWord(DISTRIBUTIONS.getAdverbs());
                    case 'J' -> appendWord(DISTRIBUTIONS.getAdjectives());
                    case 'N' -> appendWord(DISTRIBUTIONS.getNouns());
                    case 'V' -> appendWord(DISTRIBUTIONS.getVerbs());
                    case 'X' -> appendWord(DISTRIBUTIONS.getAuxiliaries());
                    case ',' -> text.append(',');
                    default -> checkState(symbols.charAt(i) == ' ', "Unknown symbol in the phrase form %s", symbols);
                }
            }
        }

        private void appendWord(Distribution words) {
            text.append(' ').append(words.randomValue(this));
        }
    }
}
