package dev.bobbin.planner.statement;

import static com.google.common.base.Strings.nullToEmpty;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.ErrorType;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.PlannedChange;
import dev.bobbin.planner.analyzer.scope.AnalysisContext;
import dev.bobbin.planner.statement.ChangeTargets.Target;
import dev.bobbin.planner.syntax.SyntaxTrees;
import dev.bobbin.spi.write.ClientKey;
import io.trino.sql.SqlFormatter;
import io.trino.sql.tree.Call;
import io.trino.sql.tree.CreateMaterializedView;
import io.trino.sql.tree.CreateTable;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.CurrentCatalog;
import io.trino.sql.tree.CurrentSchema;
import io.trino.sql.tree.Delete;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.Merge;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.RefreshMaterializedView;
import io.trino.sql.tree.SaveMode;
import io.trino.sql.tree.Statement;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableExecute;
import io.trino.sql.tree.TruncateTable;
import io.trino.sql.tree.Update;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the session's {@code idempotency_key} to the statements that change a table's rows. */
final class IdempotentWrites {
    private static final int DIGEST_LENGTH = 32;

    /** @param onlyClears whether the statement replaces its target without rows, so that a write under the same key may follow it */
    private record Write(QualifiedName table, String updateType, boolean onlyClears) {
        Write(QualifiedName table, String updateType) {
            this(table, updateType, false);
        }
    }

    private IdempotentWrites() {}

    /** Returns the earlier result if the table has committed {@code statement} under the key, and otherwise a plan that stores the key. */
    static Optional<PlannedStatement> planOnce(
            Statement statement, AnalysisContext context, Supplier<Optional<PlannedStatement>> planner) {
        Session session = context.getSession();
        String name = SessionProperties.getValue(session, SessionProperties.IDEMPOTENCY_KEY);
        Write write = name.isEmpty() ? null : findWrite(statement, context);
        if (write == null) {
            return planner.get();
        }
        Target target = new ChangeTargets(statement, context).resolveRelation(write.table());
        ClientKey sessionKey = new ClientKey(
                computeDigest(List.of(session.user(), name)),
                computeDigest(List.of(
                        SqlFormatter.formatSql(statement),
                        context.listParameterValues().stream()
                                .map(value -> List.of(
                                        value.type().toString(), evaluateOrGetError(() -> context.evaluate(value))))
                                .toList())),
                computeDigest(List.of(
                        context.getSource().tokens().get(),
                        listSessionNames(statement, session),
                        ZoneId.of(session.timeZone()).normalized().getId())));
        // A script can call several procedures under the key of its one write.
        boolean isProcedure = statement instanceof Call || statement instanceof TableExecute;
        ClientKey key = write.onlyClears() || isProcedure
                ? new ClientKey(
                        computeDigest(List.of(sessionKey.keyDigest(), sessionKey.statementDigest())),
                        sessionKey.statementDigest(),
                        sessionKey.contextDigest())
                : sessionKey;
        Function<ClientKey, Optional<Long>> findCommit =
                candidate -> target.catalog().findClientCommit(target.getSchema(), target.getTable(), candidate);
        if (SessionProperties.isGatewayKey(name) && !isSupported(() -> findCommit.apply(key))) {
            return planner.get();
        }
        // The second lookup throws if another statement has the session's key, since the retry of that one would
        // restore no rows.
        Supplier<Optional<PlannedStatement>> earlierResult = () -> findCommit
                .apply(key)
                .or(() -> write.onlyClears() ? findCommit.apply(sessionKey) : Optional.empty())
                .map(rowCount -> new PlannedStatement.NoChange(
                        write.updateType(),
                        !(write.onlyClears() || isProcedure || statement instanceof TruncateTable),
                        rowCount));
        UnaryOperator<PlannedChange> addKey = change -> new PlannedChange(
                target.catalog().addClientKey(change.handle(), key), change.updateType(), change.countsRows());
        return planUnlessCommitted(planner, earlierResult).map(planned -> switch (planned) {
            case PlannedStatement.Write files ->
                new PlannedStatement.Write(addKey.apply(files.change()), files.files());
            case PlannedStatement.Change(PlannedChange change) -> new PlannedStatement.Change(addKey.apply(change));
            default -> planned;
        });
    }

    private static boolean isSupported(Supplier<?> lookup) {
        try {
            var _ = lookup.get();
            return true;
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(StandardErrorCode.NOT_SUPPORTED)) {
                return false;
            }
            throw e;
        }
    }

    /**
     * Looks for {@code earlierResult} before and after planning. If another run commits in between, {@code planner} can see that run's
     * table and rows, and its plan can then fail before the commit finds the key.
     */
    private static Optional<PlannedStatement> planUnlessCommitted(
            Supplier<Optional<PlannedStatement>> planner, Supplier<Optional<PlannedStatement>> earlierResult) {
        return earlierResult.get().or(() -> {
            Optional<PlannedStatement> planned;
            try {
                planned = planner.get();
            } catch (BobbinException e) {
                if (e.getFailure().type() != ErrorType.USER_ERROR) {
                    throw e;
                }
                return Optional.of(earlierResult.get().orElseThrow(() -> e));
            }
            return earlierResult.get().or(() -> planned);
        });
    }

    /**
     * Returns the session's catalog and schema, each if {@code statement} depends on it. No table is looked up, because a
     * repeated statement must succeed even if its source has been dropped.
     */
    private static List<String> listSessionNames(Statement statement, Session session) {
        int partCount = SyntaxTrees.streamNodes(statement)
                .mapToInt(node -> switch (node) {
                    case Table table -> table.getName().getParts().size();
                    case CurrentSchema _ -> 1;
                    case CurrentCatalog _ -> 2;
                    default -> 3;
                })
                .min()
                .orElseThrow();
        return List.of(
                partCount < 3 ? nullToEmpty(session.catalog()) : "",
                partCount < 2 ? nullToEmpty(session.schema()) : "");
    }

    /** A parameter that cannot be evaluated need not fail its statement, as in {@code try(?)}. */
    private static Object evaluateOrGetError(Supplier<Value> evaluation) {
        try {
            return evaluation.get();
        } catch (BobbinException e) {
            return e.getFailure().name();
        }
    }

    private static @Nullable Write findWrite(Statement statement, AnalysisContext context) {
        return switch (statement) {
            case CreateTableAsSelect create -> new Write(create.getName(), "CREATE TABLE");
            case CreateTable create
            when create.getSaveMode() == SaveMode.REPLACE -> new Write(create.getName(), "CREATE TABLE", true);
            case CreateMaterializedView create
            when create.isReplace() -> new Write(create.getName(), MaterializedViewStatements.CREATE, true);
            case Insert insert -> new Write(insert.getTable().getName(), "INSERT");
            case Delete delete -> new Write(delete.getTable().getName(), "DELETE");
            case Update update -> new Write(update.getTable().getName(), "UPDATE");
            case Merge merge -> new Write(merge.getTargetTable().getName(), "MERGE");
            case RefreshMaterializedView refresh -> new Write(refresh.getName(), MaterializedViewStatements.REFRESH);
            case TruncateTable truncate -> new Write(truncate.getTableName(), "TRUNCATE TABLE");
            default ->
                TableProcedures.findChangedTable(statement, context)
                        .map(table -> new Write(table, statement instanceof Call ? "CALL" : TableProcedures.EXECUTE))
                        .orElse(null);
        };
    }

    /** Tables store these hashes, so their input must not depend on a format that changes between releases. */
    private static String computeDigest(List<?> parts) {
        return Hashing.sha256().hashString(formatPart(parts), UTF_8).toString().substring(0, DIGEST_LENGTH);
    }

    private static String formatPart(Object part) {
        return switch (part) {
            case List<?> parts ->
                parts.stream().map(IdempotentWrites::formatPart).collect(Collectors.joining(",", "[", "]"));
            case String text -> text.length() + ":" + text;
            case Value.BooleanValue(boolean value) -> String.valueOf(value);
            case Value.LongValue(long value) -> String.valueOf(value);
            case Value.DoubleValue(double value) -> Double.toHexString(value);
            case Value.Int128Value(long high, long low) -> high + "_" + low;
            case Value.BytesValue(byte[] bytes) -> HexFormat.of().formatHex(bytes);
            case Value.ArrayValue(List<Value> elements) -> formatPart(elements);
            case Value.MapValue(List<Value> keys, List<Value> values) -> formatPart(List.of(keys, values));
            case Value.RowValue(List<Value> fields) -> formatPart(fields);
            default -> "null";
        };
    }
}
