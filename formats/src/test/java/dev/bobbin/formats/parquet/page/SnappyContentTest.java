package dev.bobbin.formats.parquet.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SnappyContentTest {
    @Property(tries = 150, seed = "1")
    void decompressesWhatTheLibraryCompressed(@ForAll long seed) {
        Random random = new Random(seed);
        ByteBuffer data = ByteBuffer.allocate(1 + random.nextInt(random.nextBoolean() ? 300 : 700_000))
                .order(ByteOrder.LITTLE_ENDIAN);
        while (data.remaining() >= Long.BYTES) {
            long bound = 1L << random.nextInt(63);
            int stride = Math.min(Long.BYTES, 1 + random.nextInt(2 * Long.BYTES));
            int repeatCount = random.nextBoolean() ? 1 : 6;
            long value = 0;
            for (int i = random.nextInt(20_000); i >= 0 && data.remaining() >= Long.BYTES; i--) {
                value = random.nextInt(repeatCount) == 0 ? random.nextLong(bound) : value;
                data.putLong(data.position(), value).position(data.position() + stride);
            }
        }
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] compressed = new byte[compressor.maxCompressedLength(data.capacity())];
        int length = compressor.compress(data.array(), 0, data.capacity(), compressed, 0, compressed.length);
        assertDecompresses(Arrays.copyOf(compressed, length), data.array(), random);
    }

    /** No common compressor writes four-byte offsets or several literals in a row, so this test writes its own elements. */
    @Property(tries = 60, seed = "2")
    void decompressesEveryKindOfElement(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] expected = new byte[600_000];
        random.nextBytes(expected);
        ByteBuffer compressed = ByteBuffer.allocate(8 * expected.length).order(ByteOrder.LITTLE_ENDIAN);
        compressed
                .put((byte) (expected.length | 0x80))
                .put((byte) ((expected.length >> 7) | 0x80))
                .put((byte) (expected.length >> 14));
        int firstFarCopy = random.nextInt(expected.length);
        for (int position = 0, length; position < expected.length; position += length) {
            length = Math.min(expected.length - position, 1 + random.nextInt(random.nextBoolean() ? 6 : 60));
            if (position == 0 || random.nextBoolean()) {
                compressed.put((byte) ((length - 1) << 2)).put(expected, position, length);
                continue;
            }
            int offset = 1 + random.nextInt(Math.min(position, 1 << random.nextInt(position < firstFarCopy ? 16 : 20)));
            if (offset < 1 << 16) {
                compressed.put((byte) (((length - 1) << 2) | 2)).putShort((short) offset);
            } else {
                compressed.put((byte) (((length - 1) << 2) | 3)).putInt(offset);
            }
            for (int i = position; i < position + length; i++) {
                expected[i] = expected[i - offset];
            }
        }
        assertDecompresses(Arrays.copyOf(compressed.array(), compressed.position()), expected, random);
    }

    @Test
    void rejectsATruncatedPage() {
        byte[] compressed = Arrays.copyOf(new byte[] {5, 4 << 2, 1, 2, 3}, PageBuffer.PADDING_BYTES);
        try (PageBuffer buffer = new PageBuffer()) {
            PageContent content = new SnappyContent(() -> PageContent.of(new ByteRange(compressed, 0, 5)), 5, buffer);
            assertThatThrownBy(content::readRest).hasMessage("a literal exceeds its page");
        }
    }

    private static void assertDecompresses(byte[] compressed, byte[] expected, Random random) {
        ByteRange input = new ByteRange(
                Arrays.copyOf(compressed, compressed.length + PageBuffer.PADDING_BYTES), 0, compressed.length);
        try (PageBuffer buffer = new PageBuffer()) {
            PageContent content = new SnappyContent(() -> PageContent.of(input), expected.length, buffer);
            for (int position = 0, length; position < expected.length; position += length) {
                length = Math.min(expected.length - position, random.nextInt(1 << random.nextInt(20)));
                assertThat(content.read(length).toByteBuffer()).isEqualTo(ByteBuffer.wrap(expected, position, length));
            }
            assertThat(content.getRemainingLength()).isZero();
        }
    }
}
