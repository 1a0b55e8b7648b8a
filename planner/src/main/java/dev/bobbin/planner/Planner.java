package dev.bobbin.planner;

import com.google.common.base.Throwables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.SessionProperties;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.FunctionPath;
import dev.bobbin.planner.metadata.Metadata;
import dev.bobbin.planner.statement.PlannedStatement;
import dev.bobbin.planner.statement.StatementPlanner;
import dev.bobbin.planner.syntax.SemanticErrorCode;
import dev.bobbin.spi.io.PlanningScope;
import dev.bobbin.spi.io.PlanningTimer;
import dev.bobbin.spi.registry.Catalogs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns SQL text into what a coordinator must do. It is thread-safe. */
public final class Planner {

    private static final List<String> WARM_UP_STATEMENTS = List.of("SELECT 1", """
            WITH t AS (SELECT table_name AS name, table_schema, ordinal_position AS n, data_type FROM system.information_schema.columns)
            SELECT t.name, sum(t.n * (1 - 0.5)), avg(t.n), count(DISTINCT s.schema_name), rank() OVER (ORDER BY max(t.n))
            FROM t JOIN system.information_schema.schemata s ON s.schema_name = t.table_schema
            LEFT JOIN system.information_schema.tables u ON u.table_name = t.name
            WHERE t.data_type LIKE 'v%' AND t.n BETWEEN 1 AND 9 AND substr(t.name, 1, 2) IN ('a', 'b')
              AND DATE '2020-01-01' + t.n * INTERVAL '1' DAY < current_date
              AND EXISTS (SELECT * FROM t v WHERE v.name = t.name AND v.n <> t.n)
              AND t.n > (SELECT min(CASE WHEN w.n > 1 THEN w.n ELSE 0 END) FROM t w WHERE w.name = t.name)
            GROUP BY t.name HAVING count(*) > 1 ORDER BY 2 DESC LIMIT 10
            """);

    private final Catalogs catalogs;

    private final Supplier<AccessRules> accessRules;
    private final FunctionPath functionPath;

    /** Creates a planner that lets every user use every table. */
    public Planner(Catalogs catalogs) {
        this(catalogs, () -> AccessRules.ALLOW_ALL);
    }

    public Planner(Catalogs catalogs, Supplier<AccessRules> accessRules) {
        this(catalogs, accessRules, FunctionPath.EMPTY);
    }

    public Planner(Catalogs catalogs, Supplier<AccessRules> accessRules, FunctionPath functionPath) {
        this.functionPath = functionPath;
        this.accessRules = accessRules;
        this.catalogs = catalogs;
    }

    /** Plans one statement. Every failure that the statement causes is a {@link BobbinException}. */
    public PlannedStatement plan(String sql, Session session) {
        return plan(sql, session, _ -> {});
    }

    /** @param restrictionListener see {@link Metadata#withRestrictionListener} */
    public PlannedStatement plan(String sql, Session session, Consumer<String> restrictionListener) {
        return plan(sql, session, restrictionListener, null);
    }

    /** @param changeKey that of the statement's earlier plan, if this one only checks it and is never committed; null for a new key */
    public PlannedStatement plan(
            String sql, Session session, Consumer<String> restrictionListener, @Nullable String changeKey) {
        Duration timeout = SessionProperties.getValue(session, SessionProperties.QUERY_MAX_PLANNING_TIME);
        PlanningTimer timer = new PlanningTimer();
        Future<PlannedStatement> result =
                PlanningThreads.submit(PlanningScope.inheritScope(() -> timer.runJob(() -> new StatementPlanner(
                                new Metadata(catalogs, accessRules.get(), session)
                                        .withFunctionPath(functionPath)
                                        .withRestrictionListener(restrictionListener),
                                session,
                                changeKey)
                        .planText(sql))));
        try {
            return timer.awaitResult(result, timeout);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof StackOverflowError) {
                throw new BobbinException(
                        SemanticErrorCode.STACK_OVERFLOW, "Statement is too deeply nested to plan", e);
            }
            if (e.getCause() != null) {
                Throwables.throwIfUnchecked(e.getCause());
            }
            throw new IllegalStateException("Planning failed", e);
        } catch (TimeoutException e) {
            throw new BobbinException(
                    StandardErrorCode.EXCEEDED_TIME_LIMIT,
                    "Planning exceeded query_max_planning_time of %s ms".formatted(timeout.toMillis()),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BobbinException(StandardErrorCode.GENERIC_INTERNAL_ERROR, "Planning was interrupted", e);
        } finally {
            result.cancel(true);
        }
    }

    /** Loads the classes and the grammar states that common queries need, so that the first query does not wait. */
    public void warmUp() {
        Session session = Session.of("system", null, null, 0);
        WARM_UP_STATEMENTS.forEach(sql -> plan(sql, session));
    }
}
