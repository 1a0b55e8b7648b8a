package dev.bobbin.spi.combined;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.TableDescription;
import dev.bobbin.spi.split.ListedSplit;
import dev.bobbin.spi.split.SplitSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The rows of several {@linkplain Table#isVolatile volatile} tables of one catalog, in one split. The first column is the index of a row's
 * member. The columns of all members follow, and are NULL in the rows of the others.
 */
public final class CombinedTable implements Table {
    public static final Column MEMBER_INDEX = new Column("$member", SimpleType.BIGINT);

    private record Origin(Table table, Column column) {}

    private final TableHandle handle;
    private final List<Column> columns = new ArrayList<>(List.of(MEMBER_INDEX));
    private final Map<Column, Origin> origins = new HashMap<>();
    private final int memberCount;
    private final long rowCount;

    public static boolean isCombined(TableHandle table) {
        return table.pushdowns().stream().anyMatch(Pushdown.Combination.class::isInstance);
    }

    public CombinedTable(List<Pushdown.Member> members, Function<TableHandle, Table> tables) {
        handle = new TableHandle(members.getFirst().table().catalog(), "$system", "$snapshot", new byte[0])
                .withPushdown(new Pushdown.Combination(members));
        memberCount = members.size();
        for (int index = 0; index < memberCount; index++) {
            for (Column column : members.get(index).columns()) {
                columns.add(new Column(column.name() + "$" + index, column.type()));
                origins.put(
                        columns.getLast(),
                        new Origin(tables.apply(members.get(index).table()), column));
            }
        }
        rowCount = (long) members.stream()
                .mapToDouble(member -> (double) tables.apply(member.table()).getRowCount())
                .sum();
    }

    /** Returns the only split of a volatile table. */
    public static SplitSource createSplitSource(long rowCount, int columnCount) {
        long sizeBytes = (long) ((double) rowCount * Long.BYTES * Math.max(1, columnCount));
        return SplitSource.of(Stream.of(new ListedSplit(new Split(sizeBytes, rowCount, new byte[0]), 0)));
    }

    @Override
    public TableHandle getHandle() {
        return handle;
    }

    @Override
    public List<Column> getColumns() {
        return List.copyOf(columns);
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        Origin origin = origins.get(column);
        return origin == null
                ? new ColumnStatistics(memberCount, 0, Long.BYTES, Value.NULL, Value.NULL)
                : origin.table().getColumnStatistics(origin.column());
    }

    @Override
    public Batch getSample(List<Column> sampledColumns) {
        return TableDescription.createEmptySample(sampledColumns);
    }

    @Override
    public SplitSource openSplitSource(List<Column> scannedColumns, Expression filter) {
        return createSplitSource(rowCount, scannedColumns.size());
    }
}
