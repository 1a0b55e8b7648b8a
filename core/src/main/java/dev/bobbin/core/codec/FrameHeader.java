package dev.bobbin.core.codec;

import java.nio.ByteBuffer;

/**
 * The start of a frame, by which a reader selects or skips it without decoding its columns.
 *
 * @param bucket the frame's partition, followed by the further hash bits that all of its rows share
 * @param sizeBytes the size of the columns, which follow the header
 */
public record FrameHeader(int rowCount, int bucket, int sizeBytes) {
    /** Reads the header at the position of {@code block}, and moves to the frame's first column. */
    static FrameHeader read(ByteBuffer block) {
        return new FrameHeader(readInt(block), readInt(block), readInt(block));
    }

    /** Reads the header at the position of {@code block}, and keeps that position. */
    public static FrameHeader peek(ByteBuffer block) {
        int start = block.position();
        FrameHeader header = read(block);
        block.position(start);
        return header;
    }

    /** Reads the header at the position of {@code block}, and moves to the next frame. */
    static FrameHeader skipFrame(ByteBuffer block) {
        FrameHeader header = read(block);
        block.position(block.position() + header.sizeBytes);
        return header;
    }

    void write(ByteSink sink) {
        sink.writeVariableLong(rowCount);
        sink.writeVariableLong(bucket);
        sink.writeVariableLong(sizeBytes);
    }

    /** Reads a 32-bit value of {@link ByteSink#writeVariableLong}. */
    static int readInt(ByteBuffer block) {
        int zigzag = 0;
        byte next;
        int shift = 0;
        do {
            next = block.get();
            zigzag |= (next & 0x7F) << shift;
            shift += 7;
        } while (next < 0);
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
