package dev.bobbin.formats.parquet.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.junit.jupiter.api.Test;

class ThriftChecksumTest {
    /** Some readers do not check the type of a known field, so the writer must change long before Parquet assigns the IDs from 20 to 23. */
    @Test
    void parquetHasAssignedNoFieldIdNearThoseOfTheChecksums() {
        assertThat(FileMetaData._Fields.values()).allMatch(field -> field.getThriftFieldId() < 13);
        assertThat(PageHeader._Fields.values()).allMatch(field -> field.getThriftFieldId() < 13);
    }

    /** Polars requires valid UTF-8 in an unknown binary field, and fastparquet requires the ID as a delta in the field's first byte. */
    @Test
    void fieldHasAShortHeaderAndATextValue() {
        for (byte value = 0; value < 100; value++) {
            byte[] struct = ThriftChecksum.addTo(new byte[] {0x15, value, 0});
            assertThat(ThriftChecksum.isValid(new ByteRange(struct, 0, struct.length)))
                    .isTrue();
            assertThat(struct[2] & 0xF0).isNotZero();
            assertThat(struct).hasSize(4 + struct[3] + 1).endsWith(0);
            assertThat(new String(struct, 4, struct[3], UTF_8)).isASCII();
        }
    }
}
