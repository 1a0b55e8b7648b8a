package dev.bobbin.execution.shared;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BytesVectorBuilder;
import dev.bobbin.core.vector.VectorBuilder;
import org.junit.jupiter.api.Test;

class SharedRowsTest {
    @Test
    void textColumnOverOneGigabyteIsAnOverflowOfTheInput() {
        BytesVectorBuilder column = (BytesVectorBuilder) VectorBuilder.create(VarcharType.VARCHAR, 1);

        BobbinException error = catchThrowableOfType(
                BobbinException.class,
                () -> SharedRows.callWithColumnLimit(() -> {
                    column.reserveData(1100L << 20);
                    return column;
                }));

        assertThat(error.getFailure().name()).isEqualTo("EXCEEDED_SHARED_MEMORY_LIMIT");
    }
}
