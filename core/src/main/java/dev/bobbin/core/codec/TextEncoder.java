package dev.bobbin.core.codec;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.LongRange;
import dev.bobbin.core.vector.ShortBytes;
import dev.bobbin.core.vector.ValueHasher;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorGatherer;
import io.airlift.compress.v3.lz4.Lz4JavaCompressor;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Encodes successive sequences of one column's text. It tries each {@link TextForm} when its {@code ChoiceSchedule} is due,
 * and keeps the best in between.
 */
final class TextEncoder {
    private static final double MAX_ENTRIES_PER_ROW = 0.9;
    private static final int MIN_COMPRESSED_BYTES = 256;
    private static final int MAX_SUFFIX_BYTES = 40;
    private static final int MIN_AVERAGE_PART_BYTES = 4;
    private static final long BYTE_ONES = 0x0101_0101_0101_0101L;

    // The bytes that a form must save to offset its CPU time.
    private static final double DICTIONARY_COST_PER_ROW = 0.75;
    private static final double SPLIT_COST_PER_ROW = 2.5;
    private static final double LZ4_COST_PER_BYTE = 0.2;

    private final Set<TextForm> allowedForms;
    private final ChoiceSchedule schedule;
    private final IntegerEncoder lengthEncoder = new IntegerEncoder(IntegerForm.PATCHED, 0);
    private final AlphabetCodec alphabet = new AlphabetCodec();
    private final FrameDictionary dictionary = new FrameDictionary();
    private final VectorGatherer entryGatherer = new VectorGatherer();
    private final VectorGatherer flattener = new VectorGatherer();
    private final Supplier<TextEncoder> entryEncoder = createNested(TextForm.DICTIONARY);
    private final Supplier<TextEncoder> prefixEncoder = createNested(TextForm.SPLIT);
    private final Supplier<TextEncoder> suffixEncoder = createNested(TextForm.SPLIT, TextForm.DICTIONARY, TextForm.LZ4);

    // The native compressor is missing on some platforms, and its output differs.
    private final Supplier<Lz4JavaCompressor> compressor = Suppliers.memoize(Lz4JavaCompressor::new);

    private TextForm form = TextForm.RAW;

    /** The CPU time of the latest sequence, as an equivalent number of bytes. */
    private double costBytes;

    private long[] words = new long[0];
    private byte[] compressed = new byte[0];
    private int[] prefixLengths = new int[0];
    private int[] suffixStarts = new int[0];
    private int[] suffixLengths = new int[0];

    TextEncoder() {
        this(EnumSet.allOf(TextForm.class), ChoiceSchedule.INITIAL_DELAY_COUNT);
    }

    private TextEncoder(Set<TextForm> allowedForms, int delayCount) {
        this.allowedForms = allowedForms;
        schedule = new ChoiceSchedule(delayCount);
    }

    private Supplier<TextEncoder> createNested(TextForm... excludedForms) {
        return Suppliers.memoize(() -> {
            Set<TextForm> forms = EnumSet.copyOf(allowedForms);
            forms.removeAll(Set.of(excludedForms));
            return new TextEncoder(forms, 0);
        });
    }

    /** No row of {@code values} is null. */
    void write(Vector values, ByteSink sink) {
        int count = values.size();
        costBytes = 0;
        if (count == 0) {
            return;
        }
        words = Buffers.ensureLength(words, count);
        if (!(values instanceof FlatVector) && count > 1 && tryWriteEncoded(values, sink)) {
            return;
        }
        BytesVector text = (BytesVector) flattener.flatten(values);
        int start = sink.size();
        // A long value counts as several values, so that a few large ones are compressed too.
        int weight = Math.max(count, sumLengths(text) / MIN_COMPRESSED_BYTES);
        if (weight < ChoiceSchedule.MIN_VALUE_COUNT) {
            var _ = tryWrite(TextForm.RAW, text, sink);
            return;
        }
        boolean isSample = schedule.isDue(weight) || !tryWrite(form, text, sink);
        if (isSample) {
            sink.setSize(start);
            writeBestForm(text, sink);
        }
        schedule.recordSize(isSample, weight, sink.size() - start);
    }

    /** As {@link ColumnEncoder#computeSortKeys}. */
    int computeSortKeys(BytesVector text, long[] keys) {
        return form == TextForm.ALPHABET ? alphabet.computeSortKeys(text, keys) : 0;
    }

    private void writeBestForm(BytesVector text, ByteSink sink) {
        alphabet.resetAlphabet();
        ByteSink best = new ByteSink();
        double bestCostBytes = Double.POSITIVE_INFINITY;
        for (TextForm candidate : allowedForms) {
            ByteSink trial = new ByteSink();
            // A form is rarely the smallest unless it costs at most half of the best so far.
            if (2 * getOwnCostBytes(candidate, text) < best.size() + bestCostBytes
                    && tryWrite(candidate, text, trial)
                    && trial.size() + costBytes < best.size() + bestCostBytes) {
                best = trial;
                bestCostBytes = costBytes;
                form = candidate;
            }
        }
        costBytes = bestCostBytes;
        sink.writeAll(best);
    }

    private static double getOwnCostBytes(TextForm candidate, BytesVector text) {
        return switch (candidate) {
            case RAW, ALPHABET -> 0;
            case DICTIONARY -> DICTIONARY_COST_PER_ROW * text.size();
            case SPLIT -> SPLIT_COST_PER_ROW * text.size();
            case LZ4 -> LZ4_COST_PER_BYTE * sumLengths(text);
        };
    }

    /** Returns false, after writing anything, if {@code candidate} does not suit the values. */
    private boolean tryWrite(TextForm candidate, BytesVector text, ByteSink sink) {
        sink.writeByte(candidate.getHeader());
        costBytes = getOwnCostBytes(candidate, text);
        return switch (candidate) {
            case RAW -> {
                writeLengths(text, sink);
                writeValues(text, sink);
                yield true;
            }
            case ALPHABET -> tryWriteAlphabet(text, sink);
            case DICTIONARY -> {
                ValueHasher.hashColumn(VarcharType.VARCHAR, text, words);
                int entryCount = dictionary.numberKeys(words, text.size());
                yield dictionary.hasEqualRepeats(text) && tryWriteDictionary(text, entryCount, sink);
            }
            case SPLIT -> tryWriteSplit(text, sink);
            case LZ4 -> tryWriteCompressed(text, sink);
        };
    }

    /** Writes a dictionary or constant vector by its own IDs, unless most rows have an entry of their own. */
    private boolean tryWriteEncoded(Vector values, ByteSink sink) {
        int[] ids = values instanceof DictionaryVector encoded ? encoded.ids() : new int[values.size()];
        int start = sink.size();
        sink.writeByte(TextForm.DICTIONARY.getHeader());
        boolean written = tryWriteDictionary(
                values, dictionary.numberKeys(Buffers.widen(ids, values.size(), words), values.size()), sink);
        sink.setSize(written ? sink.size() : start);
        return written;
    }

    private boolean tryWriteDictionary(Vector values, int entryCount, ByteSink sink) {
        if (entryCount > MAX_ENTRIES_PER_ROW * values.size()) {
            return false;
        }
        dictionary.writeIds(values.size(), sink);
        writeNested(
                entryEncoder.get(),
                entryGatherer
                        .gather(values, dictionary.getFirstRows(), entryCount)
                        .flatten(),
                sink);
        return true;
    }

    private void writeNested(TextEncoder encoder, Vector values, ByteSink sink) {
        encoder.write(values, sink);
        costBytes += encoder.costBytes;
    }

    private boolean tryWriteAlphabet(BytesVector text, ByteSink sink) {
        LongRange range = LongRange.of(Buffers.widen(text.lengths(), text.size(), words), text.size());
        if (range.maximum() > AlphabetCodec.MAX_LENGTH) {
            return false;
        }
        lengthEncoder.write(words, text.size(), sink);
        return alphabet.tryWrite(text, Ints.indexOf(text.lengths(), (int) range.maximum()), range.minimum(), sink);
    }

    private boolean tryWriteSplit(BytesVector text, ByteSink sink) {
        int count = text.size();
        prefixLengths = Buffers.ensureLength(prefixLengths, count);
        suffixStarts = Buffers.ensureLength(suffixStarts, count);
        suffixLengths = Buffers.ensureLength(suffixLengths, count);
        for (int row = 0; row < count; row++) {
            int start = text.starts()[row];
            int end = start + text.lengths()[row];
            suffixStarts[row] = findSuffixStart(text.data(), Math.max(start, end - MAX_SUFFIX_BYTES), end);
            prefixLengths[row] = suffixStarts[row] - start;
            suffixLengths[row] = end - suffixStarts[row];
        }
        BytesVector prefixes = new BytesVector(count, text.data(), text.starts(), prefixLengths, null);
        BytesVector suffixes = new BytesVector(count, text.data(), suffixStarts, suffixLengths, null);
        if (Math.min(sumLengths(prefixes), sumLengths(suffixes)) / count < MIN_AVERAGE_PART_BYTES) {
            return false;
        }
        writeNested(prefixEncoder.get(), prefixes, sink);
        writeNested(suffixEncoder.get(), suffixes, sink);
        return true;
    }

    /** Returns the position after the last byte below '0', such as a space, slash or hyphen, or else {@code start}. */
    private static int findSuffixStart(byte[] data, int start, int end) {
        // The unsigned comparison keeps the JIT from splitting and unrolling a loop that runs only a few times.
        for (int skippedBytes = 0; Integer.compareUnsigned(skippedBytes, end - start) < 0; skippedBytes += Long.BYTES) {
            int wordEnd = end - skippedBytes;
            long word = wordEnd >= Long.BYTES
                    ? ShortBytes.getWord(data, wordEnd - Long.BYTES)
                    : ShortBytes.readWord(data, 0, wordEnd) << (Long.SIZE - Byte.SIZE * wordEnd);
            long separators = ~(((word & (BYTE_ONES * 0x7F)) + BYTE_ONES * (0x80 - '0')) | word) & (BYTE_ONES << 7);
            if (separators != 0) {
                return Math.max(start, wordEnd - (Long.numberOfLeadingZeros(separators) >>> 3));
            }
        }
        return start;
    }

    private boolean tryWriteCompressed(BytesVector text, ByteSink sink) {
        writeLengths(text, sink);
        int start = sink.size();
        writeValues(text, sink);
        int byteCount = sink.size() - start;
        if (byteCount < MIN_COMPRESSED_BYTES) {
            return false;
        }
        compressed = Buffers.ensureLength(compressed, compressor.get().maxCompressedLength(byteCount));
        int compressedCount =
                compressor.get().compress(sink.reserve(0), start, byteCount, compressed, 0, compressed.length);
        sink.setSize(start);
        sink.writeVariableLong(compressedCount);
        sink.writeBytes(compressed, 0, compressedCount);
        return true;
    }

    private void writeLengths(BytesVector text, ByteSink sink) {
        lengthEncoder.write(Buffers.widen(text.lengths(), text.size(), words), text.size(), sink);
    }

    private static void writeValues(BytesVector text, ByteSink sink) {
        byte[] target = sink.reserve(sumLengths(text) + ShortBytes.COPY_BYTES);
        int position = sink.size();
        for (int row = 0; row < text.size(); row++) {
            ShortBytes.copy(text.data(), text.starts()[row], target, position, text.lengths()[row]);
            position += text.lengths()[row];
        }
        sink.setSize(position);
    }

    private static int sumLengths(BytesVector text) {
        return Math.toIntExact(Buffers.sum(text.lengths(), text.size()));
    }
}
