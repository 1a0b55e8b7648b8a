package dev.bobbin.core.codec;

import java.nio.ByteBuffer;

/**
 * Consecutive frames of a block.
 *
 * @param omittedRowCount the rows of the block's other frames
 */
public record FrameRange(ByteBuffer frames, int omittedRowCount) {
    /** Returns the frames whose midpoints are in the bytes {@code [start, end)}, which count from the position of {@code block}. */
    public static FrameRange select(ByteBuffer block, long start, long end) {
        ByteBuffer frames = block.slice().order(block.order());
        if (start <= 0 && end >= frames.limit()) {
            return new FrameRange(frames, 0);
        }
        int selectedStart = 0;
        int selectedEnd = 0;
        int omittedRowCount = 0;
        while (frames.hasRemaining()) {
            int frameStart = frames.position();
            int rowCount = FrameHeader.skipFrame(frames).rowCount();
            int midpoint = frameStart + (frames.position() - frameStart) / 2;
            selectedStart = midpoint < start ? frames.position() : selectedStart;
            selectedEnd = midpoint < end ? frames.position() : selectedEnd;
            omittedRowCount += midpoint < start || midpoint >= end ? rowCount : 0;
        }
        return new FrameRange(frames.limit(selectedEnd).position(selectedStart), omittedRowCount);
    }
}
