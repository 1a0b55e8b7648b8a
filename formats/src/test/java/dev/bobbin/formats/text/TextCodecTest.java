package dev.bobbin.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sun.management.ThreadMXBean;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import io.airlift.compress.v3.lz4.Lz4HadoopStreams;
import io.airlift.compress.v3.lzo.LzoHadoopStreams;
import io.airlift.compress.v3.lzo.LzopHadoopStreams;
import io.airlift.compress.v3.snappy.SnappyHadoopStreams;
import io.airlift.compress.v3.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextCodecTest {
    private static final String SHORT_TEXT = "first,line\n".repeat(9);

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void readsAllPartsOfAConcatenatedFile(TextCodec codec) throws IOException {
        String longText = new SplittableRandom(1)
                .longs(40_000)
                .mapToObj(number -> number + "\n")
                .collect(Collectors.joining());
        byte[] file = Bytes.concat(
                compressText(codec, SHORT_TEXT),
                compressText(codec, longText),
                compressText(codec, ""),
                compressText(codec, "x"));
        assertThat(readText(codec, file).equals(SHORT_TEXT + longText + "x")).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void failsForAFileThatEndsInsideAPart(TextCodec codec) throws IOException {
        byte[] part = compressText(codec, SHORT_TEXT);
        for (int length = 1; length < part.length; length++) {
            byte[] file = Bytes.concat(part, Arrays.copyOf(part, length));
            assertThatThrownBy(() -> readText(codec, file), "length %d", length).hasMessageContaining("is truncated");
        }
    }

    @ParameterizedTest
    @EnumSource
    void corruptBytesGiveTextOrANamedErrorWithoutALargeAllocation(TextCodec codec) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] original = compressText(codec, SHORT_TEXT);
        for (int index = 0; index < original.length; index++) {
            byte[] file = original.clone();
            file[index] ^= 0x0C;
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            try {
                var _ = readText(codec, file);
            } catch (BobbinException e) {
                assertThat(e.getFailure().name()).isEqualTo("FILE_CORRUPT");
            }
            assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                    .as("index %d", index)
                    .isLessThan(64 << 20);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GZ", "BZ2", "DEFLATE", "ZST"})
    void aChecksumPreventsOtherText(TextCodec codec) throws IOException {
        byte[] original = compressText(codec, SHORT_TEXT);
        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] file = original.clone();
            file[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            try {
                assertThat(readText(codec, file)).as("bit %d", bit).isEqualTo(SHORT_TEXT);
            } catch (BobbinException e) {
                assertThat(e.getFailure().name()).isEqualTo("FILE_CORRUPT");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0x1, 0x100})
    void verifiesTheChecksumOfAnLzopBlock(int flags) throws IOException {
        byte[] content = SHORT_TEXT.getBytes(UTF_8);
        byte[] header = ByteBuffer.allocate(25)
                .putShort((short) 0x1030)
                .putShort((short) 0x2080)
                .putShort((short) 0x940)
                .putShort((short) 0x105)
                .putInt(flags)
                .array();
        byte[] file = Bytes.concat(
                HexFormat.of().parseHex("894c5a4f000d0a1a0a"),
                header,
                Ints.toByteArray(Hashing.adler32().hashBytes(header).asInt()),
                Ints.toByteArray(content.length),
                Ints.toByteArray(content.length),
                Ints.toByteArray((flags == 1 ? Hashing.adler32() : Hashing.crc32())
                        .hashBytes(content)
                        .asInt()),
                content,
                new byte[Integer.BYTES]);
        assertThat(readText(TextCodec.LZO, file)).isEqualTo(SHORT_TEXT);
        file[file.length - 10] ^= 1;
        assertThatThrownBy(() -> readText(TextCodec.LZO, file)).hasMessageContaining("checksum");
    }

    /** lzop 1.04 wrote these with the options {@code -1}, {@code -9} and {@code -9 --crc32}. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "894c5a4f000d0a1a0a104020a0094002010300000d000000006b436b5900000000002a0502df0000006300000029257c24370866697273742c6c696e650a2023280000027273742c6c696e650a66697273742c6c696e650a11000000000000",
                "894c5a4f000d0a1a0a104020a0094003090300000d000000006b436b5900000000002aa802e80000006300000013257c24371c66697273742c6c696e650a2037280011000000000000",
                "894c5a4f000d0a1a0a104020a0100103090300110c000000006b436b59000000000078a7ae7700000063000000139c52601f1c66697273742c6c696e650a2037280011000000000000"
            })
    void readsEachMethodOfLzopAndVerifiesItsHeader(String hex) throws IOException {
        byte[] file = HexFormat.of().parseHex(hex);
        assertThat(readText(TextCodec.LZO, file)).isEqualTo(SHORT_TEXT);
        file[25] ^= 1;
        assertThatThrownBy(() -> readText(TextCodec.LZO, file)).hasMessageContaining("checksum");
    }

    private String readText(TextCodec codec, byte[] content) throws IOException {
        FileStorage storage = new LocalStorage();
        Path path = Files.write(root.resolve("a." + codec), content);
        try (TextFile file = new TextFile(storage, storage.describeFile(path.toString()))) {
            while (file.extendBuffer()) {
                assertThat(file.getPosition()).isZero();
            }
            return new String(file.getBuffer(), UTF_8);
        }
    }

    private static byte[] compressText(TextCodec codec, String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = switch (codec) {
            case GZ -> new GZIPOutputStream(bytes);
            case BZ2 -> new BZip2CompressorOutputStream(bytes, 1);
            case DEFLATE -> new DeflaterOutputStream(bytes);
            case ZST -> new ZstdOutputStream(bytes);
            case SNAPPY -> new SnappyHadoopStreams().createOutputStream(bytes);
            case LZ4 -> new Lz4HadoopStreams().createOutputStream(bytes);
            case LZO -> new LzopHadoopStreams().createOutputStream(bytes);
            case LZO_DEFLATE -> new LzoHadoopStreams().createOutputStream(bytes);
        }) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    @ParameterizedTest
    @EnumSource(names = {"GZ", "DEFLATE", "ZST", "LZO"})
    void ignoresALineBreakAfterTheLastPart(TextCodec codec) throws IOException {
        for (String lineBreak : List.of("\n", "\r\n")) {
            assertThat(readText(codec, Bytes.concat(compressText(codec, SHORT_TEXT), lineBreak.getBytes(UTF_8))))
                    .isEqualTo(SHORT_TEXT);
        }
    }
}
