package dev.bobbin.conformance.fuzz;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.bobbin.conformance.TrinoOracle;
import dev.bobbin.testing.sql.ProtocolEngine;
import dev.bobbin.testing.sql.QueryEngine;
import dev.bobbin.testing.sql.StatementOutcome;
import io.airlift.json.JsonMapperProvider;
import io.trino.Session;
import io.trino.execution.querystats.PlanOptimizersStatsCollector;
import io.trino.execution.warnings.WarningCollector;
import io.trino.grammar.sql.SqlBaseParser;
import io.trino.operator.OutputFactory;
import io.trino.plugin.memory.MemoryPlugin;
import io.trino.server.protocol.JsonEncodingUtils;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Type;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.optimizations.AddLocalExchanges;
import io.trino.sql.planner.optimizations.CheckSubqueryNodesAreRewritten;
import io.trino.sql.planner.optimizations.PlanOptimizer;
import io.trino.testing.PageConsumerOperator.PageConsumerOutputFactory;
import io.trino.testing.PlanTester;
import io.trino.testing.TestingSession;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Trino's analyzer and operators on the calling thread. Its optimizer stops once the sub-queries are rewritten: the later
 * passes take most of the time, and give wrong answers for NaN.
 */
final class EmbeddedTrino implements QueryEngine, AutoCloseable {
    private static final Session SESSION = TestingSession.testSessionBuilder()
            .setCatalog("memory")
            .setSchema("default")
            .setTimeZoneKey(TimeZoneKey.UTC_KEY)
            .setClientCapabilities(Set.of("PARAMETRIC_DATETIME", "NUMBER"))
            .setSystemProperty("task_concurrency", "1")
            .setSystemProperty("enable_dynamic_filtering", "false")
            .setSystemProperty("join_reordering_strategy", "NONE")
            .setSystemProperty("join_distribution_type", "PARTITIONED")
            .setSystemProperty("enable_stats_calculator", "false")
            .setSystemProperty("collect_plan_statistics_for_all_queries", "false")
            .setSystemProperty("max_recursion_depth", "5")
            .build();

    private static final ObjectMapper MAPPER = new JsonMapperProvider().get();

    private final PlanTester tester;
    private final List<PlanOptimizer> optimizers;

    EmbeddedTrino(FuzzTables tables) {
        TrinoOracle.disableLogging();
        tester = PlanTester.create(SESSION);
        tester.installPlugin(new MemoryPlugin());
        tester.createCatalog("memory", "memory", Map.of("memory.splits-per-node", "1"));
        tables.createStatements().forEach(tester::executeStatement);
        List<PlanOptimizer> all = tester.getPlanOptimizers(true);
        int requiredCount = 1 + Iterables.indexOf(all, CheckSubqueryNodesAreRewritten.class::isInstance);
        optimizers = Stream.concat(
                        all.stream().limit(requiredCount), all.stream().filter(AddLocalExchanges.class::isInstance))
                .toList();
    }

    @Override
    public StatementOutcome execute(String sql) {
        try {
            return tester.executePlan(
                    session -> tester.createPlan(
                            session,
                            sql,
                            optimizers,
                            LogicalPlanner.Stage.OPTIMIZED,
                            WarningCollector.NOOP,
                            PlanOptimizersStatsCollector.createPlanOptimizersStatsCollector()),
                    new JsonOutput());
        } catch (TrinoException e) {
            return StatementOutcome.ofError(e.getErrorCode().getName(), String.valueOf(e.getMessage()));
        } catch (RuntimeException | LinkageError e) {
            return StatementOutcome.ofError("GENERIC_INTERNAL_ERROR", e.toString());
        }
    }

    @Override
    public void close() {
        tester.close();
        // The parser's static cache grows with each new shape of statement.
        new SqlBaseParser(null).getInterpreter().clearDFA();
    }

    private static final class JsonOutput implements PlanTester.Output<StatementOutcome> {
        private final List<Page> pages = new ArrayList<>();
        private List<Type> types = List.of();

        @Override
        public OutputFactory outputFactory() {
            return new PageConsumerOutputFactory(outputTypes -> {
                types = outputTypes;
                return pages::add;
            });
        }

        @Override
        public StatementOutcome result(List<String> names) {
            StringWriter json = new StringWriter();
            try (JsonGenerator generator = MAPPER.createGenerator(json)) {
                JsonEncodingUtils.writePagesToJsonGenerator(
                        error -> {
                            throw error;
                        },
                        generator,
                        JsonEncodingUtils.createTypeEncoders(SESSION, types),
                        IntStream.range(0, types.size()).toArray(),
                        pages);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return StatementOutcome.ofRows(
                    Streams.zip(
                                    names.stream(),
                                    types.stream(),
                                    (name, type) -> name + " " + ProtocolEngine.normalizeType(type.getDisplayName()))
                            .toList(),
                    JsonMapper.shared().readTree(json.toString()).valueStream().toList());
        }
    }
}
