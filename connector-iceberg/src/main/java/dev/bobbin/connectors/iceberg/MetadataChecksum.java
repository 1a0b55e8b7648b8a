package dev.bobbin.connectors.iceberg;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Iceberg's metadata has no checksum, so a flipped bit in a bound or a snapshot ID would change a query's rows. A file that Bobbin
 * writes therefore starts with a property that holds the CRC32C of the rest. Other engines ignore it.
 */
enum MetadataChecksum {
    /** The header's map gets a block of one entry. The count and the lengths are zigzag-encoded. */
    AVRO(".avro", "Obj\1", "\2\36bobbin-checksum\20", ""),
    JSON(".metadata.json", "{", "\"bobbin-checksum\":\"", "\",");

    private static final int DIGIT_COUNT = 8;

    private final String extension;
    private final int magicLength;
    private final String prefix;
    private final String suffix;

    MetadataChecksum(String extension, String magic, String propertyStart, String propertyEnd) {
        this.extension = extension;
        magicLength = magic.length();
        prefix = magic + propertyStart;
        suffix = propertyEnd;
    }

    static Optional<MetadataChecksum> findFormat(String location) {
        return Stream.of(values())
                .filter(format -> location.endsWith(format.extension))
                .findFirst();
    }

    /** A gzipped file stays as it is, since it has a CRC of its own. */
    byte[] addTo(byte[] file) {
        return file.length == 0 || file[0] != prefix.charAt(0)
                ? file
                : Bytes.concat(createHeader(file, magicLength), Arrays.copyOfRange(file, magicLength, file.length));
    }

    /** A file with another prefix is damaged only if its checksum still matches. Otherwise another program has written it. */
    boolean isPresent(byte[] file) {
        return prefix.startsWith(new String(file, 0, Math.min(prefix.length(), file.length), US_ASCII))
                || matchesHeader(file, prefix.length());
    }

    boolean isValid(byte[] file) {
        return matchesHeader(file, 0);
    }

    private boolean matchesHeader(byte[] file, int start) {
        int end = prefix.length() + DIGIT_COUNT + suffix.length();
        return file.length > end && Arrays.equals(file, start, end, createHeader(file, end), start, end);
    }

    private byte[] createHeader(byte[] file, int bodyOffset) {
        return (prefix + Hashing.crc32c().hashBytes(file, bodyOffset, file.length - bodyOffset) + suffix)
                .getBytes(US_ASCII);
    }
}
