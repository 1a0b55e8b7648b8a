package dev.bobbin.planner.metadata;

import com.google.common.base.Throwables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.core.vector.Value;
import dev.bobbin.functions.expression.CallProperties;
import dev.bobbin.functions.expression.EvaluationContext;
import dev.bobbin.functions.expression.ExpressionCompiler;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.MaterializedView;
import dev.bobbin.spi.TableDefinition;
import dev.bobbin.spi.View;
import dev.bobbin.spi.io.IrregularFileException;
import dev.bobbin.spi.scan.Predicates;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the objects that a scan of a metadata table asks for. The filter is applied at each level, so that only matching
 * schemas are listed and only matching tables are opened. Each {@code ...Column} parameter is the index of the scanned
 * table's column that has the name at that level.
 */
final class MetadataListing {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataListing.class);

    /** Reading a definition mostly waits for storage or for a catalog server. */
    private static final int CONCURRENT_READ_COUNT = 8;

    /** {@code position} starts at 1. */
    record ColumnEntry(TableName table, ColumnDefinition definition, int position) {
        String formatNullable() {
            return definition.nullable() ? "YES" : "NO";
        }
    }

    record TableEntry(TableName name, boolean isView) {}

    private final Metadata metadata;
    private final String ownCatalog;
    private final Expression filter;
    private final Map<SchemaName, Function<TableName, Optional<TableDefinition>>> definitionReaders =
            new ConcurrentHashMap<>();

    MetadataListing(Metadata metadata, String ownCatalog, Expression filter) {
        this.metadata = metadata;
        this.ownCatalog = ownCatalog;
        this.filter = filter;
    }

    /** Returns the catalog that contains the scanned table. */
    Stream<String> listOwnCatalog() {
        return Stream.of(ownCatalog);
    }

    Stream<String> listCatalogs(int catalogColumn) {
        return metadata.listCatalogs().stream().filter(catalog -> isSelected(catalogColumn, catalog));
    }

    Stream<SchemaName> listSchemas(Stream<String> catalogs, int schemaColumn) {
        return catalogs.flatMap(catalog -> Predicates.findAllowedValues(filter, schemaColumn)
                .map(values -> values.stream()
                        .filter(value -> !Value.isNull(value))
                        .map(Value::toString)
                        .distinct()
                        .filter(schema -> metadata.hasSchema(catalog, schema)))
                .orElseGet(() -> metadata.listSchemas(catalog).stream())
                .filter(schema -> isSelected(schemaColumn, schema))
                .map(schema -> new SchemaName(catalog, schema)));
    }

    /** The schema and table names are in columns 1 and 2. */
    Stream<TableEntry> listTablesWithKinds(Stream<String> catalogs) {
        return listSchemas(catalogs, 1)
                .flatMap(schema -> metadata.listRelations(schema.catalog(), schema.schema()).entrySet().stream()
                        .filter(relation -> isSelected(2, relation.getKey()))
                        .map(relation -> new TableEntry(
                                new TableName(schema.catalog(), schema.schema(), relation.getKey()),
                                relation.getValue() == RelationKind.VIEW)));
    }

    Stream<TableName> listTables(Stream<String> catalogs) {
        return listTablesWithKinds(catalogs).map(TableEntry::name);
    }

    /** Omits a restricted view, since the literals of its query can be its filtered rows or masked values. */
    Optional<View> findView(TableName name) {
        return readLeniently(
                name, view -> metadata.findRestriction(view).isPresent() ? Optional.empty() : metadata.findView(view));
    }

    /** Returns the rows of {@code system.metadata.materialized_views}. Like {@link #findView}, it omits the query of a restricted view. */
    Stream<List<Value>> describeMaterializedViews() {
        MaterializedViews views = metadata.getMaterializedViews();
        return listTables(listCatalogs(0)
                        .filter(catalog -> metadata.findCatalog(catalog)
                                .filter(Catalog::supportsMaterializedViews)
                                .isPresent()))
                .gather(Gatherers.mapConcurrent(
                        CONCURRENT_READ_COUNT,
                        table -> readLeniently(
                                table,
                                name -> views.findView(name).map(stored -> {
                                    MaterializedView.Refresh refresh =
                                            stored.view().refresh();
                                    MaterializedViews.Freshness freshness = findFreshness(views, name, refresh);
                                    return MetadataRows.createRow(
                                            name.catalog(),
                                            name.schema(),
                                            name.table(),
                                            name.catalog(),
                                            name.schema(),
                                            name.table(),
                                            freshness,
                                            refresh == null || freshness == MaterializedViews.Freshness.FRESH
                                                    ? null
                                                    : Instant.ofEpochMilli(refresh.startEpochMillis()),
                                            stored.definition().comment(),
                                            metadata.findRestriction(name).isPresent()
                                                    ? null
                                                    : stored.view().sql());
                                }))))
                .flatMap(Optional::stream);
    }

    /** A damaged source is no reason to omit its view, which a job that refreshes stale views would then skip. */
    private static MaterializedViews.Freshness findFreshness(
            MaterializedViews views, TableName name, MaterializedView.@Nullable Refresh refresh) {
        try {
            return views.getFreshness(refresh, SourceLoader.UNCACHED);
        } catch (BobbinException e) {
            if (!isDefectOfTable(e)) {
                throw e;
            }
            LOG.warn("A source of materialized view {} is unreadable: {}", name, e.getMessage());
            return MaterializedViews.Freshness.UNKNOWN;
        }
    }

    Optional<TableDefinition> findDefinition(TableName name) {
        return readLeniently(
                name,
                table -> definitionReaders
                        .computeIfAbsent(table.getSchemaName(), metadata::createDefinitionReader)
                        .apply(table));
    }

    Stream<ColumnEntry> listColumns(Stream<String> catalogs) {
        return listTables(catalogs)
                .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, table -> {
                    List<ColumnDefinition> columns =
                            findDefinition(table).map(TableDefinition::columns).orElse(List.of());
                    return IntStream.range(0, columns.size())
                            .mapToObj(index -> new ColumnEntry(table, columns.get(index), index + 1))
                            .toList();
                }))
                .flatMap(List::stream);
    }

    /** One unreadable table must not hide the others from a tool, so it is an error only if it was asked for by name. */
    private <T> Optional<T> readLeniently(TableName table, Function<TableName, Optional<T>> reader) {
        ThreadControl.yieldIfNeeded();
        try {
            return reader.apply(table);
        } catch (BobbinException e) {
            if (!isDefectOfTable(e) || Predicates.findAllowedValues(filter, 2).isPresent()) {
                throw e;
            }
            LOG.warn("Listing no definition for table {}: {}", table, e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns false for a failure of the storage, the catalog or this node, which says nothing about the table. */
    private static boolean isDefectOfTable(BobbinException exception) {
        Failure failure = exception.getFailure();
        return Throwables.getCausalChain(exception).stream()
                        .anyMatch(cause -> cause instanceof AccessDeniedException
                                || cause instanceof FileSystemLoopException
                                || cause instanceof IrregularFileException)
                || !(failure.retryable()
                        || failure.type() == ErrorType.INSUFFICIENT_RESOURCES
                        || failure.hasCode(ConnectorErrorCode.ICEBERG_CATALOG_UNREADABLE));
    }

    /** Evaluates the conjuncts that depend on {@code column} alone. */
    private boolean isSelected(int column, String name) {
        ThreadControl.yieldIfNeeded();
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            var columns = Expressions.getReferencedColumns(conjunct);
            if (columns.cardinality() == 1 && columns.get(column) && CallProperties.isDeterministic(conjunct)) {
                Expression bound = Expressions.replaceColumns(
                        conjunct, reference -> new Expression.Literal(reference.type(), Value.of(name)));
                Expression attempt = new Expression.Call(Operators.TRY, List.of(bound), bound.type());
                if (ExpressionCompiler.evaluateConstant(attempt, new EvaluationContext(metadata.getSession(), 0))
                        .equals(Value.of(false))) {
                    return false;
                }
            }
        }
        return true;
    }
}
