package dev.bobbin.connectors.iceberg;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.Arrays;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Avro's reader takes a block that exceeds the file, or whose count is 0, for the end of the file, and silently omits the remaining records. */
final class AvroBlocks {
    private static final byte[] MAGIC = "Obj\1".getBytes(US_ASCII);
    private static final int SYNC_LENGTH = 16;

    /** Every codec's empty block is at most this long, and every entry of a manifest is longer. */
    private static final int MAX_EMPTY_BLOCK_BYTES = 20;

    private AvroBlocks() {}

    /** Checks the count, size and sync marker of each block, without decompressing it. It ignores a file of another format. */
    static void checkFraming(byte[] file) throws IOException {
        if (file.length < MAGIC.length || !Arrays.equals(file, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            return;
        }
        BinaryDecoder input = DecoderFactory.get().binaryDecoder(file, MAGIC.length, file.length - MAGIC.length, null);
        for (long count = input.skipMap(); count != 0; count = input.skipMap()) {
            for (long index = 0; index < count; index++) {
                input.skipString();
                input.skipBytes();
            }
        }
        byte[] marker = readMarker(input);
        while (!input.isEnd()) {
            long recordCount = input.readLong();
            long sizeBytes = input.readLong();
            if (recordCount < 0
                    || sizeBytes < 0
                    || sizeBytes > input.inputStream().available() - SYNC_LENGTH) {
                throw new IOException("a block has the count %d and the size %d".formatted(recordCount, sizeBytes));
            }
            input.skipFixed((int) sizeBytes);
            if (!Arrays.equals(readMarker(input), marker)) {
                throw new IOException("a block does not end with the sync marker");
            }
            if (recordCount == 0 && (sizeBytes > MAX_EMPTY_BLOCK_BYTES || !input.isEnd())) {
                throw new IOException("a block with the count 0 has or precedes data");
            }
        }
    }

    private static byte[] readMarker(BinaryDecoder input) throws IOException {
        byte[] marker = new byte[SYNC_LENGTH];
        input.readFixed(marker);
        return marker;
    }
}
