package dev.bobbin.testing.sql;

import com.google.common.base.Throwables;
import dev.bobbin.cli.embedded.LocalQueryRunner;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Column;
import dev.bobbin.spi.memory.MemoryCatalog;
import dev.bobbin.spi.memory.MemoryTable;
import dev.bobbin.spi.registry.Catalogs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs statements on the engine in this process. */
public final class LocalEngine implements QueryEngine, AutoCloseable {
    public static final String USER = "tester";

    private static final Pattern CREATE_TABLE = Pattern.compile("CREATE TABLE (\\w+) AS (.*)", Pattern.DOTALL);

    private final LocalQueryRunner runner;
    private final Session session;

    public LocalEngine(Catalogs catalogs, String catalog, String schema) {
        this(new LocalQueryRunner(catalogs), catalog, schema);
    }

    public LocalEngine(LocalQueryRunner runner, String catalog, String schema) {
        this.runner = runner;
        session = Session.of(USER, catalog, schema, 0);
    }

    /** Returns an engine whose schema {@code memory.default} has the tables of these CREATE TABLE AS statements. */
    public static LocalEngine createWithTables(List<String> statements) {
        return new LocalEngine(Catalogs.of(Map.of("memory", createCatalog(statements))), "memory", "default");
    }

    /** Returns the catalog {@code memory} with the tables of these CREATE TABLE AS statements. */
    public static MemoryCatalog createCatalog(List<String> statements) {
        List<MemoryTable> tables = new ArrayList<>();
        try (LocalEngine loader = new LocalEngine(Catalogs.of(Map.of()), "memory", "default")) {
            for (String statement : statements) {
                Matcher matcher = CREATE_TABLE.matcher(statement);
                if (!matcher.matches()) {
                    throw new IllegalArgumentException("Expected CREATE TABLE name AS query: " + statement);
                }
                LocalQueryRunner.Result result = loader.runner.execute(matcher.group(2), loader.session);
                tables.add(MemoryTable.ofRows("memory", "default", matcher.group(1), result.columns(), result.rows()));
            }
        }
        return new MemoryCatalog(tables);
    }

    @Override
    public StatementOutcome execute(String sql) {
        return execute(sql, session);
    }

    public StatementOutcome execute(String sql, Session statementSession) {
        LocalQueryRunner.Result result;
        try {
            result = runner.execute(sql, statementSession);
        } catch (RuntimeException e) {
            Failure failure = Failure.from(e);
            return StatementOutcome.ofError(
                    failure.name(), failure.retryable() ? Throwables.getStackTraceAsString(e) : failure.message());
        }
        List<JsonNode> rows = new ArrayList<>();
        for (ResultEncoder.Page page : ResultEncoder.encodeRows(
                result.columns().stream().map(Column::type).toList(), result.rows())) {
            JsonMapper.shared().readTree(page.json()).forEach(rows::add);
        }
        return StatementOutcome.ofRows(
                result.columns().stream()
                        .map(column -> column.name() + " " + column.type())
                        .toList(),
                rows);
    }

    @Override
    public void close() {
        runner.close();
    }
}
