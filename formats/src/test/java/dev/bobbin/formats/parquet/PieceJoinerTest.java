package dev.bobbin.formats.parquet;

import static dev.bobbin.core.type.VarcharType.VARCHAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.ConstantVector;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceJoinerTest {
    private static final int LONG_VALUE_BYTES = 10_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinsPiecesOfEveryEncoding(boolean sharesEntries) {
        Value longValue = Value.of("x".repeat(LONG_VALUE_BYTES));
        List<Vector> pieces = List.of(
                new DictionaryVector(200, Vector.of(VARCHAR, List.of(longValue, Value.of("a"))), new int[200]),
                ConstantVector.of(VARCHAR, Value.NULL, 3),
                new DictionaryVector(
                        3, Vector.of(VARCHAR, List.of(longValue, Value.of("a"), Value.NULL)), new int[] {2, 1, 0}),
                Vector.of(VARCHAR, List.of(Value.of("plain"), Value.NULL)));
        PieceJoiner joiner = new PieceJoiner(VARCHAR, new int[208], sharesEntries);

        pieces.forEach(joiner::addPiece);
        BytesVector joined = (BytesVector) joiner.build();

        assertThat(streamValues(joined).toList())
                .isEqualTo(
                        pieces.stream().flatMap(PieceJoinerTest::streamValues).toList());
        assertThat(joined.data().length < 10 * LONG_VALUE_BYTES).isEqualTo(sharesEntries);
    }

    private static Stream<Value> streamValues(Vector vector) {
        return IntStream.range(0, vector.size()).mapToObj(vector::getValue);
    }
}
