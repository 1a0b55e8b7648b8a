package dev.bobbin.formats.parquet.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.formats.parquet.page.PageBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BitUnpackerTest {
    @Property(tries = 30, seed = "1")
    void unpacksAnyRangeAtEveryWidth(@ForAll long seed) {
        Random random = new Random(seed);
        for (int bitWidth = 0; bitWidth <= Integer.SIZE; bitWidth++) {
            int start = random.nextInt(5);
            int first = random.nextInt(40);
            int count = random.nextInt(120);
            byte[] data =
                    new byte[start + Math.ceilDiv((first + count) * bitWidth, Byte.SIZE) + PageBuffer.PADDING_BYTES];
            random.nextBytes(data);
            BitSet bits = BitSet.valueOf(data);
            int[] expected = new int[count + 2];
            for (int i = 0; i < count; i++) {
                int firstBit = Byte.SIZE * start + (first + i) * bitWidth;
                expected[i + 1] = (int)
                        Arrays.stream(bits.get(firstBit, firstBit + bitWidth).toLongArray())
                                .sum();
            }

            int[] values = new int[count + 2];
            BitUnpacker.unpack(data, start, bitWidth, first, values, 1, count);

            assertThat(values).isEqualTo(expected);
        }
    }
}
