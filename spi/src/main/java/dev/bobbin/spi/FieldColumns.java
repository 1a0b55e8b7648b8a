package dev.bobbin.spi;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.RowVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Columns that stand for one field of a row column, at any depth. A connector sees a row column in their place, and the reader of a row group selects
 * the field. The prefix is in upper case, unlike the name of any stored column.
 */
public final class FieldColumns {
    private static final String PREFIX = "FIELD ";
    private static final char SEPARATOR = '.';

    private FieldColumns() {}

    /** {@code row} may be a field itself. Returns empty if names cannot identify the field. */
    static Optional<Column> findField(Column row, int index) {
        List<RowType.Field> fields = ((RowType) row.type()).fields();
        String name = fields.get(index).name();
        if (name == null
                || name.indexOf(SEPARATOR) >= 0
                || (!isField(row) && row.name().indexOf(SEPARATOR) >= 0)
                || fields.stream().filter(field -> name.equals(field.name())).count() > 1) {
            return Optional.empty();
        }
        return Optional.of(new Column(
                (isField(row) ? "" : PREFIX) + row.name() + SEPARATOR + name,
                fields.get(index).type()));
    }

    public static boolean isField(Column column) {
        return column.name().startsWith(PREFIX);
    }

    /** Returns the name of the table's column, and then those of the fields. */
    public static List<String> getPath(Column field) {
        return Splitter.on(SEPARATOR).splitToList(field.name().substring(PREFIX.length()));
    }

    /** Returns the table's column that contains {@code field}, in a type that has no other field. */
    public static Column toNarrowRow(Column field) {
        List<String> path = getPath(field);
        Type type = field.type();
        for (String name : path.subList(1, path.size()).reversed()) {
            type = new RowType(List.of(new RowType.Field(name, type)));
        }
        return new Column(path.getFirst(), type);
    }

    /** Returns {@code columns} with {@link #toNarrowRow} in place of each field. */
    public static List<Column> listNarrowRows(List<Column> columns) {
        return columns.stream()
                .map(column -> isField(column) ? toNarrowRow(column) : column)
                .toList();
    }

    /** Returns {@link ScanRequest#fieldsByColumn} for a scan of {@code columns}. */
    public static Map<Integer, Column> indexFields(List<Column> columns) {
        return Maps.toMap(
                IntStream.range(0, columns.size())
                        .filter(index -> isField(columns.get(index)))
                        .iterator(),
                columns::get);
    }

    /** Returns the values of {@code field} in {@code rows}, whose type is {@code rowType}. The field of a null row is null. */
    public static Vector extractField(Column field, Type rowType, Vector rows) {
        List<String> path = getPath(field);
        Vector values = rows;
        Type type = rowType;
        for (String name : path.subList(1, path.size())) {
            List<RowType.Field> fields = ((RowType) type).fields();
            int index = Iterables.indexOf(fields, candidate -> name.equals(candidate.name()));
            type = fields.get(index).type();
            VectorBuilder builder = VectorBuilder.create(type, values.size());
            for (int row = 0; row < values.size(); row++) {
                if (values.isNull(row)) {
                    builder.appendNull();
                } else {
                    builder.append(((RowVector) values.getBase()).fields().get(index), values.getBaseRow(row));
                }
            }
            values = builder.build();
        }
        return values;
    }
}
