package dev.bobbin.core.codec;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Finds the text columns that have the same {@link TextCode} in all frames. */
public final class TextCodeFinder {
    private final BitSet candidateColumns;
    private final @Nullable TextCode[] codes;

    /** {@code candidateColumns} are text columns of the frames. */
    public TextCodeFinder(BitSet candidateColumns) {
        this.candidateColumns = (BitSet) candidateColumns.clone();
        codes = new TextCode[candidateColumns.length()];
    }

    /** Inspects the frame at the position of {@code frame}, and keeps that position. */
    public void addFrame(ByteBuffer frame) {
        int start = frame.position();
        FrameHeader.read(frame);
        for (int column = 0; column < candidateColumns.length(); column++) {
            int header = FrameHeader.readInt(frame);
            if (candidateColumns.get(column)
                    && (header >= 0 || !matchesLayout(column, TransformDecoder.sliceParameters(frame)))) {
                candidateColumns.clear(column);
            }
            frame.position(frame.position() + (header < 0 ? ~header : header));
        }
        frame.position(start);
    }

    private boolean matchesLayout(int column, ByteBuffer layout) {
        TextCode code = codes[column];
        if (code == null) {
            code = TextCode.of(layout);
            codes[column] = code;
        }
        return code.wordCount() <= TextCode.MAX_WORD_COUNT && code.layout().equals(layout);
    }

    /** Returns false once no column can have a code, whatever the further frames are. */
    public boolean hasCandidates() {
        return !candidateColumns.isEmpty();
    }

    /** Returns the code that {@code column} has in all frames so far, if there is one. */
    public @Nullable TextCode findCode(int column) {
        return candidateColumns.get(column) ? codes[column] : null;
    }
}
