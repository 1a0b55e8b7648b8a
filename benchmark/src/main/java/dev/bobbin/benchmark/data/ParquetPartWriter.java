package dev.bobbin.benchmark.data;

import static java.util.stream.Collectors.joining;

import dev.bobbin.connectors.generator.TableGenerator;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.scan.FilteringScan;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Writes one part of a generated table through DuckDB, so that no engine under test reads files that it wrote itself. */
final class ParquetPartWriter {
    static final int ROWS_PER_ROW_GROUP = 491_520;

    private ParquetPartWriter() {}

    static Path write(TableGenerator table, int part, int partCount, Path directory) throws SQLException {
        List<Column> columns = table.getColumns();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute(columns.stream()
                    .map(column -> column.name() + " " + column.type())
                    .collect(joining(", ", "CREATE TABLE part (", ")")));
            try (DuckDBAppender appender =
                            connection.unwrap(DuckDBConnection.class).createAppender("part");
                    BatchSource source = new FilteringScan(
                            table.openPart(columns, part, partCount), ScanRequest.ofColumns(columns))) {
                for (Batch batch = source.next(); batch != null; batch = source.next()) {
                    appendValues(appender, columns, batch);
                }
            }
            return copyToFile(statement, "part", part, directory);
        }
    }

    /** Writes {@code relation}, a table name or a query in parentheses, as file number {@code part} of {@code directory}. */
    static Path copyToFile(Statement statement, String relation, int part, Path directory) throws SQLException {
        Path file = directory.resolve("part-%05d.parquet".formatted(part));
        statement.execute("COPY %s TO '%s' (FORMAT parquet, COMPRESSION snappy, ROW_GROUP_SIZE %d)"
                .formatted(relation, file.toString().replace("'", "''"), ROWS_PER_ROW_GROUP));
        return file;
    }

    private static void appendValues(DuckDBAppender appender, List<Column> columns, Batch batch) throws SQLException {
        for (int row = 0; row < batch.rowCount(); row++) {
            appender.beginRow();
            for (int column = 0; column < columns.size(); column++) {
                Type type = columns.get(column).type();
                switch (batch.getColumn(column).getValue(row)) {
                    case Value.NullValue _ -> appender.appendNull();
                    case Value.BooleanValue(boolean value) -> appender.append(value);
                    case Value.DoubleValue(double value) -> appender.append(value);
                    case Value.BytesValue text -> appender.append(text.toString());
                    case Value.LongValue(long value) -> appendLong(appender, type, value);
                    default -> throw new IllegalArgumentException("Cannot write a column of type " + type);
                }
            }
            appender.endRow();
        }
    }

    private static void appendLong(DuckDBAppender appender, Type type, long value) throws SQLException {
        switch (type) {
            case SimpleType.BIGINT -> appender.append(value);
            case SimpleType.INTEGER -> appender.append((int) value);
            case SimpleType.DATE -> appender.appendEpochDays((int) value);
            case TimestampType _ -> appender.appendEpochMicros(value);
            case DecimalType decimal -> appender.append(BigDecimal.valueOf(value, decimal.scale()));
            default -> throw new IllegalArgumentException("Cannot write a column of type " + type);
        }
    }
}
