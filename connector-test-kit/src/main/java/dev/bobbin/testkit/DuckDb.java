package dev.bobbin.testkit;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.duckdb.DuckDBStruct;

/** Writes Parquet files and reads them as an independent oracle. */
public final class DuckDb {
    private DuckDb() {}

    public static void execute(String sql) {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 1; SET TimeZone = 'UTC'; " + sql);
        } catch (SQLException e) {
            throw new AssertionError(sql, e);
        }
    }

    public static void writeParquet(Path file, String query, String options) throws IOException {
        Files.createDirectories(file.getParent());
        execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options.isEmpty() ? "" : ", " + options));
    }

    /** Returns {@code columns} of the file as DuckDB reads them, in Bobbin's representation. */
    public static List<List<Value>> readParquet(Path file, List<Column> columns) throws SQLException {
        String expressions = columns.stream()
                .map(column -> toPortable('"' + column.name() + '"', column.type(), 0))
                .collect(Collectors.joining(", "));
        List<List<Value>> rows = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(
                        "SELECT %s FROM read_parquet('%s', hive_partitioning = false)".formatted(expressions, file))) {
            while (result.next()) {
                List<Value> row = new ArrayList<>();
                for (int i = 0; i < columns.size(); i++) {
                    row.add(toValue(columns.get(i).type(), result.getObject(i + 1)));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    /** Converts to text, numbers, lists and structs, which the driver returns without time zone arithmetic. */
    private static String toPortable(String sql, Type type, int depth) {
        String item = "item" + depth;
        return switch (type) {
            case SimpleType.DATE -> "(%s - DATE '1970-01-01')".formatted(sql);
            case SimpleType.VARBINARY -> "hex(%s)".formatted(sql);
            case SimpleType.UUID -> "replace(%s::VARCHAR, '-', '')".formatted(sql);
            case TimestampType timestamp ->
                (timestamp.precision() == 9 ? "epoch_ns(%s)" : "epoch_us(%s)").formatted(sql);
            case TimeType _ -> "(epoch_us(%s::TIME) * 1000000)".formatted(sql);
            case ArrayType array ->
                "list_transform(%s, lambda %s: %s)"
                        .formatted(sql, item, toPortable(item, array.elementType(), depth + 1));
            case MapType map ->
                toPortable(
                        "map_entries(%s)".formatted(sql),
                        new ArrayType(new RowType(List.of(
                                new RowType.Field("key", map.keyType()), new RowType.Field("value", map.valueType())))),
                        depth);
            case RowType row ->
                "CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END"
                        .formatted(
                                sql,
                                row.fields().stream()
                                        .map(field -> "\"%s\" := %s"
                                                .formatted(
                                                        field.name(),
                                                        toPortable(
                                                                "(%s).\"%s\"".formatted(sql, field.name()),
                                                                field.type(),
                                                                depth)))
                                        .collect(Collectors.joining(", ")));
            default -> sql;
        };
    }

    private static Value toValue(Type type, Object value) throws SQLException {
        if (value == null) {
            return Value.NULL;
        }
        return switch (type) {
            case SimpleType.BOOLEAN -> Value.of((boolean) value);
            case SimpleType.REAL, SimpleType.DOUBLE -> Value.of(((Number) value).doubleValue());
            case SimpleType.VARBINARY, SimpleType.UUID ->
                new Value.BytesValue(HexFormat.of().parseHex((String) value));
            case VarcharType _ -> Value.of(value.toString());
            case DecimalType decimal -> {
                BigInteger unscaled = new BigDecimal(value.toString())
                        .setScale(decimal.scale())
                        .unscaledValue();
                yield decimal.isShort() ? Value.of(unscaled.longValueExact()) : Value.of(unscaled);
            }
            case TimestampType timestamp
            when timestamp.precision() == 9 ->
                new Value.Int128Value(
                        Math.floorDiv((long) value, 1000), (Math.floorMod((long) value, 1000) * 1000L) << 32);
            case TimestampType timestamp when timestamp.withZone() -> new Value.Int128Value((long) value, 0);
            case ArrayType array -> new Value.ArrayValue(toValues(_ -> array.elementType(), getElements(value)));
            case RowType row ->
                new Value.RowValue(toValues(row.getFieldTypes()::get, ((DuckDBStruct) value).getAttributes()));
            case MapType map -> {
                List<Value> keys = new ArrayList<>();
                List<Value> values = new ArrayList<>();
                for (Object entry : getElements(value)) {
                    keys.add(toValue(map.keyType(), ((DuckDBStruct) entry).getAttributes()[0]));
                    values.add(toValue(map.valueType(), ((DuckDBStruct) entry).getAttributes()[1]));
                }
                yield new Value.MapValue(keys, values);
            }
            default -> Value.of(((Number) value).longValue());
        };
    }

    private static Object[] getElements(Object array) throws SQLException {
        return (Object[]) ((java.sql.Array) array).getArray();
    }

    private static List<Value> toValues(IntFunction<Type> types, Object[] objects) throws SQLException {
        List<Value> values = new ArrayList<>();
        for (int i = 0; i < objects.length; i++) {
            values.add(toValue(types.apply(i), objects[i]));
        }
        return values;
    }
}
