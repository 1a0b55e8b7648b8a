package dev.bobbin.connectors.generator;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterators;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.RowObjectSource;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The TPC-DS tables, with the column types that Trino gives them. */
public final class TpcdsGenerator implements TableGenerator {
    /** The revisions of three keys of a slowly changing dimension take six rows, which must be generated together. */
    private static final int HISTORY_PERIOD = 6;

    private static final int SALES_PER_RETURN = 10;
    private static final long PICOS_PER_NANO = 1000;

    private final Table table;
    private final Session session;
    /** The library numbers rows, except in sales and returns, where it numbers orders. */
    private final long unitCount;

    private TpcdsGenerator(Table table, double scaleFactor) {
        this.table = table;
        session = Session.getDefaultSession().withScale(scaleFactor).withTable(table);
        unitCount = session.getScaling().getRowCount(table.isChild() ? table.getParent() : table);
    }

    public static List<TableGenerator> createAll(double scaleFactor) {
        return Table.getBaseTables().stream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .<TableGenerator>map(table -> new TpcdsGenerator(table, scaleFactor))
                .toList();
    }

    @Override
    public String getName() {
        return table.getName();
    }

    @Override
    public List<Column> getColumns() {
        return Stream.of(table.getColumns())
                .map(column -> new Column(column.getName(), toType(column.getType())))
                .toList();
    }

    @Override
    public long getMinPartRowCount(int partCount) {
        // A sale may have no return.
        return table.isChild() ? 0 : TableGenerator.super.getMinPartRowCount(partCount);
    }

    @Override
    public long getRowCount() {
        int averageLinesPerOrder = switch (table.isChild() ? table.getParent() : table) {
            case STORE_SALES, WEB_SALES -> 12;
            case CATALOG_SALES -> 9;
            default -> 1;
        };
        return unitCount * averageLinesPerOrder / (table.isChild() ? SALES_PER_RETURN : 1);
    }

    @Override
    public long getMaxPartCount() {
        return Math.ceilDiv(unitCount, HISTORY_PERIOD);
    }

    @Override
    public ColumnSource openPart(List<Column> columns, int part, int partCount) {
        Results results = Results.constructResults(
                table, getPartStart(part, partCount) + 1, getPartStart(part + 1, partCount), session);
        return new RowObjectSource<>(
                Iterators.transform(results.iterator(), List::getFirst), columns, this::createAppender, () -> {});
    }

    private long getPartStart(int part, int partCount) {
        return Math.min(unitCount, TableGenerator.getPartStart(getMaxPartCount(), part, partCount) * HISTORY_PERIOD);
    }

    private BiConsumer<List<String>, VectorBuilder> createAppender(Column column) {
        int position = table.getColumn(column.name()).getPosition();
        return (row, builder) -> {
            String text = row.get(position);
            builder.appendValue(text == null ? Value.NULL : parseValue(column.type(), text));
        };
    }

    private static Value parseValue(Type type, String text) {
        return switch (type) {
            case VarcharType _ -> Value.of(text);
            case CharType _ -> Value.of(CharMatcher.is(' ').trimTrailingFrom(text));
            case DecimalType decimal ->
                Value.of(new BigDecimal(text).movePointRight(decimal.scale()).longValueExact());
            case TimeType _ -> Value.of(LocalTime.parse(text).toNanoOfDay() * PICOS_PER_NANO);
            case SimpleType.DATE -> Value.of(LocalDate.parse(text).toEpochDay());
            default -> Value.of(Long.parseLong(text));
        };
    }

    private static Type toType(ColumnType type) {
        return switch (type.getBase()) {
            case IDENTIFIER -> SimpleType.BIGINT;
            case INTEGER -> SimpleType.INTEGER;
            case DATE -> SimpleType.DATE;
            case TIME -> new TimeType(3, false);
            case DECIMAL ->
                new DecimalType(
                        type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
            case CHAR -> new CharType(type.getPrecision().orElseThrow());
            case VARCHAR -> new VarcharType(type.getPrecision().orElseThrow());
        };
    }
}
