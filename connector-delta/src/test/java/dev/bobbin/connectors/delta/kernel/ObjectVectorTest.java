package dev.bobbin.connectors.delta.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.delta.kernel.types.StringType;
import io.delta.kernel.types.StructType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectVectorTest {
    /** Kernel requests the child again for each row. */
    @Test
    void readsOnlyTheRequestedRowOfAChild() {
        List<Integer> readRows = new ArrayList<>();
        ObjectVector structs = new ObjectVector(
                new StructType().add("path", StringType.STRING),
                Lists.transform(IntStream.range(0, 100).boxed().toList(), row -> {
                    readRows.add(row);
                    return Map.of("path", "file" + row);
                }));
        assertThat(structs.getChild(0).getString(7)).isEqualTo("file7");
        assertThat(readRows).containsExactly(7);
    }
}
