package dev.bobbin.connectors.iceberg.writer;

import com.google.common.base.Utf8;
import dev.bobbin.connectors.iceberg.IcebergTypes;
import dev.bobbin.connectors.iceberg.schema.PartitionFields;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.BytesVector;
import dev.bobbin.core.vector.DoubleVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Int128Vector;
import dev.bobbin.core.vector.LongVector;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.ValueOrder;
import dev.bobbin.formats.parquet.write.BytesDictionary;
import dev.bobbin.formats.parquet.write.LongDictionary;
import dev.bobbin.functions.expression.CompiledProjection;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.PartitionSpec;

/** Numbers a table's partitions in the order in which rows of them appear. */
final class PartitionIndex {
    private static final int NULL_ID = -1;

    /** @param prefixes numbers the pairs of the earlier fields' number and this field's value number */
    private record Field(Type type, LongDictionary numbers, BytesDictionary bytes, LongDictionary prefixes) {}

    private final PartitionSpec spec;
    private final CompiledProjection transforms;
    private final List<Field> fields;
    private final List<List<Value>> partitions = new ArrayList<>();

    PartitionIndex(PartitionSpec spec) {
        this.spec = spec;
        List<Expression> expressions = PartitionFields.toExpressions(spec);
        // No transform depends on the session.
        transforms =
                ExpressionCompiler.compileAll(expressions, new EvaluationContext(Session.of("", null, null, 0), 0));
        fields = expressions.stream()
                .map(expression ->
                        new Field(expression.type(), new LongDictionary(), new BytesDictionary(), new LongDictionary()))
                .toList();
    }

    int getPartitionCount() {
        return partitions.size();
    }

    List<Value> getValues(int partition) {
        return partitions.get(partition);
    }

    /** Writes the partition of each row of {@code batch} to {@code rowPartitions}. */
    void assignPartitions(Batch batch, int[] rowPartitions) {
        Batch keys = transforms.evaluate(batch);
        int rowCount = batch.rowCount();

        Arrays.fill(rowPartitions, 0, rowCount, 0);
        for (int i = 0; i < fields.size(); i++) {
            Field field = fields.get(i);
            FlatVector values = keys.getColumn(i).flatten();
            for (int row = 0; row < rowCount; row++) {
                int valueId = values.isNull(row) ? NULL_ID : addValue(field, values, row);
                rowPartitions[row] = field.prefixes().addValue((long) valueId << Integer.SIZE | rowPartitions[row]);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if (rowPartitions[row] == partitions.size()) {
                partitions.add(checkText(IcebergTypes.getRow(keys, row)));
            }
        }
    }

    /** Manifests store text as Unicode, so invalid bytes would give the partition a value that its rows do not have. */
    private List<Value> checkText(List<Value> values) {
        for (int i = 0; i < values.size(); i++) {
            if (fields.get(i).type() instanceof VarcharType
                    && values.get(i) instanceof Value.BytesValue text
                    && !Utf8.isWellFormed(text.value())) {
                throw new BobbinException(
                        StandardErrorCode.CONSTRAINT_VIOLATION,
                        "The value '%s' of partition field '%s' is not valid UTF-8; convert it with from_utf8(to_utf8(...))"
                                .formatted(text, spec.fields().get(i).name()));
            }
        }
        return values;
    }

    private static int addValue(Field field, FlatVector values, int row) {
        return switch (values) {
            case LongVector longs -> field.numbers().addValue(longs.values()[row]);
            case BytesVector bytes -> field.bytes().addValue(bytes.data(), bytes.starts()[row], bytes.lengths()[row]);
            case DoubleVector doubles -> field.numbers().addValue(Double.doubleToLongBits(doubles.values()[row]));
            case BooleanVector booleans -> booleans.values()[row] ? 1 : 0;
            case Int128Vector words -> {
                // The low half of a timestamp's low word is its zone, which Iceberg does not store.
                long low = words.low()[row] & ValueOrder.getLowWordMask(field.type());
                yield field.bytes()
                        .addValue(
                                ByteBuffer.allocate(2 * Long.BYTES)
                                        .putLong(words.getHigh(row))
                                        .putLong(low)
                                        .array(),
                                0,
                                2 * Long.BYTES);
            }
            default -> throw new IllegalArgumentException("A partition value cannot be of type " + field.type());
        };
    }
}
