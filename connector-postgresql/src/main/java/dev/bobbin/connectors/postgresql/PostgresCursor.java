package dev.bobbin.connectors.postgresql;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.scan.ColumnSource;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;

/** The rows of one query, fetched in batches of a bounded size. */
final class PostgresCursor {
    private static final int FIRST_FETCH_ROW_COUNT = 8;
    private static final String OUT_OF_RANGE_STATE = "22003";

    private final Pushdown.Member member;
    private final List<PostgresValues.ValueReader> readers;
    private final int[] sourceIndexes;
    private final int selectedCount;
    private final boolean hasFillers;
    private final int maxFetchRowCount;
    private final ResultSet rows;
    private boolean isExhausted;
    private long fetchedRowCount;

    /** The statement is closed at the end of its rows, or with {@code connection}. */
    PostgresCursor(Connection connection, Pushdown.Member member, long fetchBytes) throws SQLException {
        this.member = member;
        PostgresQuery query = PostgresQuery.create(member.table());
        List<Column> sources =
                member.columns().stream().map(query::getStoredColumn).toList();
        List<Column> selected = sources.stream().distinct().toList();
        selectedCount = selected.size();
        sourceIndexes = sources.stream().mapToInt(selected::indexOf).toArray();
        readers = sources.stream()
                .map(column -> PostgresValues.createReader(column.type()))
                .toList();
        PostgresFetchPlan plan = PostgresFetchPlan.create(query, selected);
        hasFillers = plan.hasFillers();
        maxFetchRowCount = Math.clamp(fetchBytes / plan.rowBytes(), 1, 4 * Batch.TARGET_ROW_COUNT);
        Statement statement = connection.createStatement();
        statement.setEscapeProcessing(false);
        statement.setFetchSize(Math.min(FIRST_FETCH_ROW_COUNT, maxFetchRowCount));
        statement.closeOnCompletion();
        rows = statement.executeQuery(plan.sql());
    }

    /** Returns an empty batch at the end. */
    Batch readBatch() throws SQLException {
        List<VectorBuilder> builders = member.columns().stream()
                .map(column -> VectorBuilder.create(column.type(), Batch.TARGET_ROW_COUNT))
                .toList();
        int count = 0;
        for (long sizeBytes = 0;
                count < Batch.TARGET_ROW_COUNT && sizeBytes < ColumnSource.TARGET_COLUMN_BYTES && advanceRow();
                count++) {
            for (int column = 0; column < builders.size(); column++) {
                Value value = readValue(column);
                builders.get(column).appendValue(value);
                sizeBytes += PostgresValues.estimateSizeBytes(value);
            }
        }
        return new Batch(count, builders.stream().map(VectorBuilder::build).toArray(Vector[]::new));
    }

    private boolean advanceRow() throws SQLException {
        while (!isExhausted && rows.next()) {
            fetchedRowCount++;
            rows.setFetchSize((int) Math.min(FIRST_FETCH_ROW_COUNT * fetchedRowCount, maxFetchRowCount));
            if (!hasFillers || rows.getLong(selectedCount + 1) == 0) {
                return true;
            }
        }
        isExhausted = true;
        rows.close();
        return false;
    }

    private Value readValue(int index) throws SQLException {
        Column column = member.columns().get(index);
        boolean isFlag = column.name().startsWith(PostgresQuery.UNREADABLE_PREFIX);
        try {
            Value value = readers.get(index).readValue(rows, sourceIndexes[index] + 1);
            return isFlag ? Value.of(false) : value;
        } catch (ArithmeticException | SQLException e) {
            if (e instanceof SQLException failure && !OUT_OF_RANGE_STATE.equals(failure.getSQLState())) {
                throw failure;
            }
            if (isFlag || column.name().startsWith(PostgresQuery.READABLE_PREFIX)) {
                return isFlag ? Value.of(true) : Value.NULL;
            }
            throw new BobbinException(
                    PostgresValues.getErrorCode(column.type()),
                    PostgresValues.describeUnreadableValue(member.table(), column));
        }
    }
}
