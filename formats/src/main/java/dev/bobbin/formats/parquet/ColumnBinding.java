package dev.bobbin.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.scan.ColumnRange;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where one file has the values of a table's column. */
public sealed interface ColumnBinding {
    Column column();

    record Stored(Column column, ParquetField field) implements ColumnBinding {}

    /** A partition value, or NULL for a column that the file lacks. */
    record Constant(Column column, Value value) implements ColumnBinding {}

    /** The index of each row in the file. */
    record RowPosition(Column column) implements ColumnBinding {}

    /**
     * A {@code bigint} that is {@code base} plus {@code step} times the row's index in the file, unless the file stores a value.
     */
    record Inherited(Column column, @Nullable Stored stored, long base, long step) implements ColumnBinding {}

    /** Returns the range that the metadata gives for the column's values in {@code rowGroup}. */
    default ColumnRange getRange(ParquetFooter.RowGroup rowGroup) {
        return switch (this) {
            case Constant constant -> ColumnRange.of(constant.value());
            case Stored(Column column, ParquetField.Primitive field) ->
                ChunkRanges.getRange(rowGroup.chunks().get(field.leafIndex()), field, column.type());
            case Stored _, RowPosition _, Inherited _ -> ColumnRange.UNKNOWN;
        };
    }

    /** Returns the number of nulls in {@code rowGroup}, or -1 if unknown. */
    default long getNullCount(ParquetFooter.RowGroup rowGroup) {
        return switch (this) {
            case Constant constant -> Value.isNull(constant.value()) ? rowGroup.rowCount() : 0;
            case Stored(Column _, ParquetField.Primitive field) ->
                rowGroup.chunks().get(field.leafIndex()).nullCount();
            case Stored _ -> -1;
            case RowPosition _, Inherited _ -> 0;
        };
    }

    /** Returns the stored size of the column in {@code rowGroup}. For a list or a map it is that of the whole group. */
    default long getMaxSizeBytes(ParquetFooter.RowGroup rowGroup) {
        return switch (this) {
            case Constant _, RowPosition _ -> 0;
            case Inherited inherited ->
                inherited.stored() == null ? 0 : inherited.stored().getMaxSizeBytes(rowGroup);
            case Stored(Column _, ParquetField.Primitive field) ->
                rowGroup.chunks().get(field.leafIndex()).sizeBytes();
            case Stored(Column(String _, RowType type), ParquetField.Struct struct) ->
                Math.min(
                        rowGroup.getSizeBytes(),
                        type.fields().stream()
                                .flatMap(field -> struct
                                        .findField(requireNonNull(field.name()))
                                        .map(child -> new Stored(
                                                new Column(child.header().name(), field.type()), child))
                                        .stream())
                                .mapToLong(child -> child.getMaxSizeBytes(rowGroup))
                                .sum());
            case Stored _ -> rowGroup.getSizeBytes();
        };
    }

    default Optional<Stored> findStored() {
        return switch (this) {
            case Stored stored -> Optional.of(stored);
            case Inherited inherited -> Optional.ofNullable(inherited.stored());
            case Constant _, RowPosition _ -> Optional.empty();
        };
    }

    default Optional<Value> findConstant() {
        return this instanceof Constant constant ? Optional.of(constant.value()) : Optional.empty();
    }
}
