package dev.bobbin.connectors.postgresql;

import com.google.common.collect.Streams;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.node.TableHandle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The SQL query of a table handle. Coordinators build it to answer offers, and workers rebuild it from the accepted ones.
 *
 * @param source what follows {@code FROM}
 */
record PostgresQuery(PostgresRelation relation, String source, List<PostgresColumn> columns) {
    /** The prefixes of the names in a {@code DeferredColumn}. The names of stored columns are in lower case. */
    static final String READABLE_PREFIX = "READABLE ";

    static final String UNREADABLE_PREFIX = "UNREADABLE ";

    static PostgresQuery create(TableHandle handle) {
        PostgresRelation relation = RecordCodec.decode(handle.payload(), PostgresRelation.class);
        PostgresQuery query = new PostgresQuery(relation, relation.sqlName(), relation.columns());
        long laterFilterCount = handle.pushdowns().stream()
                .filter(Pushdown.Selection.class::isInstance)
                .count();
        for (Pushdown pushdown : handle.pushdowns()) {
            query = switch (pushdown) {
                // A later filter must not compute a column for the rows that this one may hide from the user. OFFSET
                // keeps their order.
                case Pushdown.Selection filter ->
                    query.addClause("WHERE "
                            + String.join(
                                    " AND ", query.translateConjuncts(filter).values())
                            + (--laterFilterCount > 0 && relation.computesColumns() ? " OFFSET 0" : ""));
                case Pushdown.RowLimit(long rowCount) -> query.addClause("LIMIT " + rowCount);
                case Pushdown.Grouping grouping ->
                    query.tryAddGrouping(grouping).orElseThrow();
                case Pushdown.Combination _ ->
                    throw new IllegalArgumentException("%s is not a single table".formatted(handle));
            };
        }
        return query;
    }

    String formatSelect(List<Column> selected) {
        return "SELECT %s FROM %s"
                .formatted(
                        selected.stream().map(column -> getColumn(column).sql()).collect(Collectors.joining(", ")),
                        source);
    }

    /** Returns the SQL of those conjuncts that PostgreSQL evaluates as Bobbin does. */
    Map<Expression, String> translateConjuncts(Pushdown.Selection filter) {
        PostgresFilters filters = new PostgresFilters(
                filter.columns().stream().map(this::getColumn).toList(), relation.isUtf8());
        Map<Expression, String> translated = new LinkedHashMap<>();
        Expressions.splitConjuncts(filter.predicate()).stream()
                .filter(conjunct -> !relation.readsForeignTable()
                        || Expressions.getReferencedColumns(conjunct).stream()
                                .noneMatch(index -> mayDifferRemotely(
                                        filter.columns().get(index).type())))
                .forEach(conjunct ->
                        filters.translatePredicate(conjunct).ifPresent(sql -> translated.put(conjunct, sql)));
        return translated;
    }

    /** A foreign column's declaration does not fix the remote collation or scale. Conditions on other types prune foreign partitions. */
    private static boolean mayDifferRemotely(Type type) {
        return type instanceof VarcharType
                || type instanceof CharType
                || type instanceof DecimalType
                || Types.hasNan(type);
    }

    /** Returns empty unless PostgreSQL gives the same groups and values as Bobbin. */
    Optional<PostgresQuery> tryAddGrouping(Pushdown.Grouping grouping) {
        List<String> expressions = Stream.concat(
                        grouping.keys().stream().map(this::translateKey),
                        grouping.calls().stream().map(this::translateCall))
                .flatMap(Optional::stream)
                .toList();
        List<Column> outputs = grouping.listOutputs();
        if (expressions.size() < outputs.size()) {
            return Optional.empty();
        }
        List<PostgresColumn> aliases = IntStream.range(0, outputs.size())
                .mapToObj(index -> new PostgresColumn(outputs.get(index), "c" + index, true))
                .toList();
        String sql = "(SELECT %s FROM %s GROUP BY %s) t"
                .formatted(
                        Streams.zip(
                                        expressions.stream(),
                                        aliases.stream(),
                                        (expression, alias) -> expression + " AS " + alias.sql())
                                .collect(Collectors.joining(", ")),
                        source,
                        grouping.keys().isEmpty()
                                ? "()"
                                : String.join(
                                        ", ",
                                        expressions.subList(0, grouping.keys().size())));
        return Optional.of(new PostgresQuery(relation, sql, aliases));
    }

    private Optional<String> translateKey(Column key) {
        return Optional.of(getColumn(key).getEqualitySql())
                .filter(_ -> PostgresFilters.hasSameEquality(key.type(), relation.isUtf8()));
    }

    /** Averages, and sums of floating-point numbers, are rounded differently. */
    private Optional<String> translateCall(Pushdown.GroupingCall call) {
        if (call.arguments().size() != 1) {
            return Optional.of("count(*)")
                    .filter(_ -> call.name().equals("count") && call.arguments().isEmpty());
        }
        Column argument = call.arguments().getFirst();
        PostgresColumn column = getColumn(argument);
        Optional<String> sql = switch (call.name()) {
            case "count" -> call.distinct() ? translateKey(argument) : Optional.of(column.sql());
            case "sum" ->
                Optional.of(column.sql())
                        .filter(_ -> Types.isIntegral(argument.type())
                                || argument.type() instanceof DecimalType
                                || argument.type() == SimpleType.NUMBER);
            case "min", "max" ->
                Optional.of(column.getOrderingSql())
                        .filter(_ -> PostgresFilters.hasSameOrder(argument.type(), relation.isUtf8()));
            default -> Optional.empty();
        };
        return sql.map(text -> "%s(%s%s)".formatted(call.name(), call.distinct() ? "DISTINCT " : "", text));
    }

    /** It names the columns, since {@code *} needs the privilege for all of them. */
    private PostgresQuery addClause(String clause) {
        List<PostgresColumn> aliases = IntStream.range(0, columns.size())
                .mapToObj(index -> new PostgresColumn(
                        columns.get(index).column(),
                        "c" + index,
                        columns.get(index).hasBytewiseEquality()))
                .toList();
        String selected = Streams.zip(
                        columns.stream(), aliases.stream(), (column, alias) -> column.sql() + " AS " + alias.sql())
                .collect(Collectors.joining(", "));
        return new PostgresQuery(relation, "(SELECT %s FROM %s %s) t".formatted(selected, source, clause), aliases);
    }

    /** Returns the column that the server sends for {@code column}, which may be a part of a {@code DeferredColumn}. */
    Column getStoredColumn(Column column) {
        return getColumn(column).column();
    }

    private PostgresColumn getColumn(Column column) {
        return columns.stream()
                .filter(each -> each.column().equals(column)
                        || column.name().equals(READABLE_PREFIX + each.column().name())
                        || column.name()
                                .equals(UNREADABLE_PREFIX + each.column().name()))
                .findFirst()
                .orElseThrow();
    }
}
