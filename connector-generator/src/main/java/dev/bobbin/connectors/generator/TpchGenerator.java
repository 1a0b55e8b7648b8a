package dev.bobbin.connectors.generator;

import com.google.common.base.Suppliers;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.BytesVectorBuilder;
import dev.bobbin.core.vector.LongVectorBuilder;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.RowObjectSource;
import io.trino.tpch.CustomerGenerator;
import io.trino.tpch.Distributions;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.NationGenerator;
import io.trino.tpch.OrderGenerator;
import io.trino.tpch.PartGenerator;
import io.trino.tpch.PartSupplierGenerator;
import io.trino.tpch.RegionGenerator;
import io.trino.tpch.SupplierGenerator;
import io.trino.tpch.TextPool;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchColumnType;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** The TPC-H tables, with the specification's column names and DECIMAL(15,2) for its decimals. */
public final class TpchGenerator<E extends TpchEntity> implements TableGenerator {
    private static final DecimalType MONEY = new DecimalType(15, 2);
    private static final int SUPPLIERS_PER_PART = 4;
    private static final int AVERAGE_LINES_PER_ORDER = 4;
    private static final int NATION_COUNT = 25;
    private static final int REGION_COUNT = 5;

    /** The specification's 300 MB of text take seconds to build, so only a scan of comments uses them. */
    private static final Supplier<TextPool> FULL_TEXT_POOL = Suppliers.memoize(() -> new CompactTextPool(300 << 20));

    private static final Supplier<TextPool> SMALL_TEXT_POOL = Suppliers.memoize(() -> new CompactTextPool(1 << 20));

    private interface RowsFactory<E> {
        Iterable<E> createRows(
                double scaleFactor, int part, int partCount, Distributions distributions, Supplier<TextPool> textPool);
    }

    private final TpchTable<E> table;
    private final double scaleFactor;
    private final long rowCount;
    private final long maxPartCount;
    private final RowsFactory<E> factory;

    private TpchGenerator(
            TpchTable<E> table, double scaleFactor, long rowCount, long maxPartCount, RowsFactory<E> factory) {
        this.table = table;
        this.scaleFactor = scaleFactor;
        this.rowCount = rowCount;
        this.maxPartCount = maxPartCount;
        this.factory = factory;
    }

    public static List<TableGenerator> createAll(double scale) {
        long orders = (long) (OrderGenerator.SCALE_BASE * scale);
        long parts = (long) (PartGenerator.SCALE_BASE * scale);
        long customers = (long) (CustomerGenerator.SCALE_BASE * scale);
        long suppliers = (long) (SupplierGenerator.SCALE_BASE * scale);
        return List.of(
                new TpchGenerator<>(TpchTable.ORDERS, scale, orders, orders, OrderGenerator::new),
                new TpchGenerator<>(
                        TpchTable.LINE_ITEM, scale, orders * AVERAGE_LINES_PER_ORDER, orders, LineItemGenerator::new),
                new TpchGenerator<>(TpchTable.PART, scale, parts, parts, PartGenerator::new),
                new TpchGenerator<>(
                        TpchTable.PART_SUPPLIER,
                        scale,
                        parts * SUPPLIERS_PER_PART,
                        parts,
                        (_, part, partCount, _, pool) -> new PartSupplierGenerator(scale, part, partCount, pool)),
                new TpchGenerator<>(TpchTable.CUSTOMER, scale, customers, customers, CustomerGenerator::new),
                new TpchGenerator<>(TpchTable.SUPPLIER, scale, suppliers, suppliers, SupplierGenerator::new),
                new TpchGenerator<>(
                        TpchTable.NATION,
                        scale,
                        NATION_COUNT,
                        1,
                        (_, _, _, distributions, pool) -> new NationGenerator(distributions, pool)),
                new TpchGenerator<>(
                        TpchTable.REGION,
                        scale,
                        REGION_COUNT,
                        1,
                        (_, _, _, distributions, pool) -> new RegionGenerator(distributions, pool)));
    }

    @Override
    public String getName() {
        return table.getTableName();
    }

    @Override
    public List<Column> getColumns() {
        return table.getColumns().stream()
                .map(column -> new Column(column.getColumnName(), toType(column.getType())))
                .toList();
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public long getMaxPartCount() {
        return maxPartCount;
    }

    @Override
    public ColumnSource openPart(List<Column> columns, int part, int partCount) {
        boolean readsComment = columns.stream().anyMatch(column -> column.name().endsWith("_comment"));
        return openRows(columns, part, partCount, readsComment ? FULL_TEXT_POOL : SMALL_TEXT_POOL);
    }

    @Override
    public ColumnSource openSamplePart(List<Column> columns, int part, int partCount) {
        return openRows(columns, part, partCount, SMALL_TEXT_POOL);
    }

    private ColumnSource openRows(List<Column> columns, int part, int partCount, Supplier<TextPool> textPool) {
        Iterable<E> rows =
                factory.createRows(scaleFactor, part + 1, partCount, Distributions.getDefaultDistributions(), textPool);
        return new RowObjectSource<>(
                rows.iterator(), columns, column -> createAppender(table.getColumn(column.name())), () -> {});
    }

    private static Type toType(TpchColumnType type) {
        return switch (type.getBase()) {
            case IDENTIFIER -> SimpleType.BIGINT;
            case INTEGER -> SimpleType.INTEGER;
            case DATE -> SimpleType.DATE;
            case DOUBLE -> MONEY;
            case VARCHAR -> new VarcharType(Math.toIntExact(type.getPrecision().orElseThrow()));
        };
    }

    private BiConsumer<E, VectorBuilder> createAppender(TpchColumn<E> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> createLongAppender(column::getIdentifier);
            case INTEGER -> createLongAppender(column::getInteger);
            case DATE -> createLongAppender(column::getDate);
            case DOUBLE -> createLongAppender(row -> Math.round(column.getDouble(row) * 100));
            case VARCHAR -> (row, builder) -> ((BytesVectorBuilder) builder).appendString(column.getString(row));
        };
    }

    private BiConsumer<E, VectorBuilder> createLongAppender(ToLongFunction<E> getter) {
        return (row, builder) -> ((LongVectorBuilder) builder).appendLong(getter.applyAsLong(row));
    }
}
