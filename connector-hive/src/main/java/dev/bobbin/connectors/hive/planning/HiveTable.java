package dev.bobbin.connectors.hive.planning;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.bobbin.connectors.hive.scan.HiveColumnarFile;
import dev.bobbin.connectors.hive.scan.HiveFile;
import dev.bobbin.connectors.hive.schema.HiveOptions;
import dev.bobbin.connectors.hive.schema.HiveSchema;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.formats.table.ColumnarTable;
import dev.bobbin.metastore.MetastorePartition;
import dev.bobbin.metastore.MetastoreTable;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.ColumnStatistics;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.PartitionPruner;
import dev.bobbin.spi.split.SplitSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One query's view of a table, or of some of its partitions. They are listed when statistics or splits are first needed. */
public final class HiveTable implements TableContents, ColumnarTable {
    private static final int LIMIT_PARTITION_COUNT = 16;

    private final HiveContext context;
    private final MetastoreTable table;
    private final HiveSchema schema;
    private final PartitionLister lister;
    private final Supplier<HiveFileSet> files;
    private final Map<Column, Optional<Long>> storedDistinctCounts = new ConcurrentHashMap<>();

    /** Is null for the whole table. */
    private final @Nullable List<MetastorePartition> selection;

    public HiveTable(HiveContext context, MetastoreTable table, HiveSchema schema) {
        this(context, table, schema, new PartitionLister(context, table, schema), null);
    }

    private HiveTable(
            HiveContext context,
            MetastoreTable table,
            HiveSchema schema,
            PartitionLister lister,
            @Nullable List<MetastorePartition> selection) {
        this.context = context;
        this.table = table;
        this.schema = schema;
        this.lister = lister;
        this.selection = selection;
        files = Suppliers.memoize(
                () -> context.fileSets().loadFileSet(context.storage(), schema, lister.listFiles(listPartitions())));
    }

    private List<MetastorePartition> listPartitions() {
        return selection != null ? selection : lister.selectPartitions(Expression.TRUE, Integer.MAX_VALUE, _ -> true);
    }

    @Override
    public boolean canRefuseValues(Column column) {
        return !isPathColumn(column);
    }

    @Override
    public boolean isPathColumn(Column column) {
        return schema.partitionColumns().contains(column) || getHiddenColumns().contains(column);
    }

    @Override
    public List<Column> getColumns() {
        return schema.listColumns();
    }

    @Override
    public List<Column> getHiddenColumns() {
        return schema.listHiddenColumns();
    }

    /** Applies the conjuncts on partition keys. If one fails for a partition, the table only prunes, and the scan decides whether a row reaches it. */
    @Override
    public Optional<FilterResult<TableContents>> applyFilter(Session session, Pushdown.Selection filter) {
        List<Integer> keyIndexes = filter.columns().stream()
                .map(schema.partitionColumns()::indexOf)
                .toList();
        Expression applied = Expressions.combineConjuncts(Expressions.splitConjuncts(filter.predicate()).stream()
                .filter(conjunct -> Expressions.getReferencedColumns(conjunct).stream()
                        .allMatch(column -> keyIndexes.get(column) >= 0))
                .toList());
        if (applied.equals(Expression.TRUE)) {
            return Optional.empty();
        }
        Expression keyFilter = Expressions.mapColumns(applied, keyIndexes::get);
        PartitionPruner pruner = new PartitionPruner(keyFilter, session);
        Predicate<List<Value>> mayMatch = values -> pruner.mayMatch(key -> Optional.of(values.get(key)));
        List<MetastorePartition> selected = selection == null
                ? lister.selectPartitions(keyFilter, Integer.MAX_VALUE, mayMatch)
                : selection.stream()
                        .filter(partition -> mayMatch.test(lister.parseValues(partition.values())))
                        .toList();
        boolean isExact = selected.stream()
                .map(partition -> lister.parseValues(partition.values()))
                .allMatch(values -> pruner.alwaysMatches(key -> Optional.of(values.get(key))));
        return Optional.of(new FilterResult<>(
                new HiveTable(context, table, schema, lister, selected), isExact ? applied : Expression.TRUE));
    }

    /** Takes the first partitions, if their footers or first lines prove that they have enough rows. */
    @Override
    public Optional<TableContents> applyLimit(Pushdown.RowLimit limit) {
        List<MetastorePartition> partitions = selection != null
                ? selection
                : lister.selectPartitions(Expression.TRUE, LIMIT_PARTITION_COUNT + 1, _ -> true);
        if (partitions.size() <= LIMIT_PARTITION_COUNT) {
            return Optional.empty();
        }
        HiveTable first = new HiveTable(context, table, schema, lister, partitions.subList(0, LIMIT_PARTITION_COUNT));
        long knownRowCount = first.hasExactRowCount()
                ? first.getRowCount()
                : first.getSample(List.of()).rowCount();
        return knownRowCount >= limit.rowCount() ? Optional.of(first) : Optional.empty();
    }

    @Override
    public long getRowCount() {
        return files.get().getRowCount();
    }

    @Override
    public boolean hasExactRowCount() {
        return files.get().hasAllFooters();
    }

    /** A stored distinct count describes the whole table, and replaces the estimate where that rests on a few files or on their first lines. */
    @Override
    public ColumnStatistics getColumnStatistics(Column column) {
        ColumnStatistics sampled = files.get().getColumnStatistics(column);
        if (hasExactRowCount() || selection != null || !schema.dataColumns().contains(column)) {
            return sampled;
        }
        return storedDistinctCounts
                .computeIfAbsent(column, this::findStoredDistinctCount)
                .filter(count -> count > 0)
                .map(count -> new ColumnStatistics(
                        (double) Math.min(count, getRowCount()),
                        sampled.nullFraction(),
                        sampled.averageSizeBytes(),
                        sampled.minimum(),
                        sampled.maximum()))
                .orElse(sampled);
    }

    private Optional<Long> findStoredDistinctCount(Column column) {
        Long sparkCount = Longs.tryParse(table.parameters()
                .getOrDefault("spark.sql.statistics.colStats.%s.distinctCount".formatted(column.name()), ""));
        if (sparkCount != null
                || !schema.partitionColumns().isEmpty()
                || !table.parameters().containsKey("numRows")) {
            return Optional.ofNullable(sparkCount);
        }
        try {
            return context.metastore().findDistinctCount(table, column.name());
        } catch (BobbinException e) {
            if (e.getFailure().retryable()) {
                throw e;
            }
            // Reading statistics needs a permission of its own.
            return Optional.empty();
        }
    }

    @Override
    public Optional<ColumnBounds> findColumnBounds(Column column) {
        return files.get().findColumnBounds(column);
    }

    @Override
    public Batch getSample(List<Column> columns) {
        return files.get().getSample(columns);
    }

    @Override
    public SplitSource openSplitSource(Session session, List<Column> columns, Expression filter) {
        return SplitSource.of(files.get().streamSplits(session, columns, filter));
    }

    @Override
    public Optional<TableContents> findUnroundedTable() {
        if (context.options().timestampPrecision() >= TimestampType.MAX_SHORT_PRECISION) {
            return Optional.empty();
        }
        HiveOptions options = context.options().withTimestampPrecision(TimestampType.MAX_SHORT_PRECISION);
        HiveContext unrounded = new HiveContext(context.metastore(), context.storage(), options, context.fileSets());
        HiveSchema columns = HiveSchema.create(table, options);
        return Optional.of(
                new HiveTable(unrounded, table, columns, new PartitionLister(unrounded, table, columns), selection));
    }

    @Override
    public FileListing listColumnarFiles() {
        return new FileListing(
                schema.partitionColumns(),
                lister.listFilesWithExactValues(listPartitions()).stream()
                        .flatMap(partition -> partition.bindFiles(context.storage(), schema).stream())
                        .map(HiveTable::toListedFile)
                        .toList());
    }

    private static ListedFile toListedFile(HiveFile file) {
        if (!file.format().format().isColumnar()) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "File %s has the format %s, not PARQUET or ORC"
                            .formatted(file.entry().location(), file.format().format()));
        }
        return new ListedFile(file.entry(), footer -> new HiveColumnarFile(file, footer));
    }
}
