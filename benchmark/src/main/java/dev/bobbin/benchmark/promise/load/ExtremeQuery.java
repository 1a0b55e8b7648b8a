package dev.bobbin.benchmark.promise.load;

import static java.util.stream.Collectors.joining;

import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A statement near or past a limit. It must return the one number {@code expectedValue}, or fail with one of its allowed
 * errors, and disturb no other query.
 */
record ExtremeQuery(ClientQuery query, Behavior behavior, long expectedValue) {
    enum Kind {
        LONG_SESSION_NAME,
        LONG_SESSION_VALUE,
        UNICODE_LITERAL,
        UNICODE_ERROR,
        LONG_VALUES,
        WIDE_DISTINCT,
        LONG_IN_LIST,
        LARGE_UNION,
        DEEP_NESTING,
        DEEP_RECURSION,
        LARGE_AGGREGATE_STATE,
        LARGE_VALUE,
        ABANDONED_RESULT,
        SPILL_PAST_LIMIT,
        ENDLESS_SHUFFLE,
        ENDLESS_PLANNING,
        ENDLESS_RECURSION,
        ENDLESS_JOIN,
        ENDLESS_ROW_PATTERN,
        ENDLESS_LAMBDA;

        /** Returns whether the query computes until its client cancels it. */
        boolean isEndless() {
            return name().startsWith("ENDLESS_");
        }
    }

    static final String USER = "extreme";
    private static final String COUNT_NATIONS = "SELECT count(*) FROM tpch.tiny.nation WHERE ";
    private static final int NATION_COUNT = 25;
    /** No query here returns a negative number. */
    private static final long NO_VALUE = -1;
    /** A query that has not reached the spill limit after this many polls of one second is canceled. */
    private static final int MAX_SPILL_POLL_COUNT = 20;

    static ExtremeQuery create(Kind kind, RandomGenerator random) {
        int size = random.nextInt(100, 300);
        return switch (kind) {
            case LONG_SESSION_NAME ->
                createWithProperty(kind, "x".repeat(size * 300), "1", NO_VALUE, "INVALID_SESSION_PROPERTY");
            case LONG_SESSION_VALUE ->
                createWithProperty(kind, "execution_policy", "x".repeat(size * 300), NATION_COUNT);
            case UNICODE_LITERAL ->
                createFinite(
                        kind,
                        COUNT_NATIONS + "n_comment <> '%s'".formatted(createText(size * 50, random)),
                        NATION_COUNT);
            case UNICODE_ERROR ->
                createFinite(
                        kind,
                        COUNT_NATIONS + "CAST('%s' || n_name AS integer) > 0".formatted(createText(size, random)),
                        NO_VALUE,
                        "INVALID_CAST_ARGUMENT");
            case LONG_VALUES ->
                createFinite(
                        kind,
                        "SELECT count(DISTINCT rpad(c_name, 500000, c_phone)) FROM tpch.tiny.customer WHERE c_custkey <= "
                                + size,
                        size);
            case WIDE_DISTINCT ->
                createFinite(
                        kind,
                        "SELECT count(*) FROM (SELECT DISTINCT c_custkey, %s FROM tpch.sf1.customer)"
                                .formatted(joinItems(size, ", ", index -> "c_custkey % " + (index + 2))),
                        150_000);
            case LONG_IN_LIST ->
                createFinite(
                        kind,
                        COUNT_NATIONS + "n_nationkey IN (%s)".formatted(joinItems(size * 30, ", ", String::valueOf)),
                        NATION_COUNT);
            case LARGE_UNION ->
                createFinite(
                        kind,
                        "SELECT count(*) FROM (%s)"
                                .formatted(joinItems(
                                        size,
                                        " UNION ALL ",
                                        index -> "SELECT 1 FROM tpch.tiny.customer WHERE c_custkey = " + (index + 1))),
                        size);
            case DEEP_NESTING ->
                createFinite(
                        kind,
                        COUNT_NATIONS + "abs(".repeat(size * 50) + "n_nationkey" + ")".repeat(size * 50) + " >= 0",
                        NATION_COUNT,
                        "STACK_OVERFLOW");
            case DEEP_RECURSION ->
                new ExtremeQuery(
                        createQuery(kind, 991, """
                WITH RECURSIVE t(n) AS (SELECT min(n_nationkey) FROM tpch.tiny.nation UNION ALL
                    SELECT n + 1 FROM t JOIN tpch.sf1.customer ON c_custkey = n + 1 WHERE n < 990) SELECT count(*) FROM t""", Map.of("max_recursion_depth", "1000"), "QUERY_HAS_TOO_MANY_STAGES"),
                        Behavior.READ_AGAIN,
                        991);
            case LARGE_AGGREGATE_STATE ->
                createFinite(
                        kind,
                        "SELECT cardinality(array_agg(rpad(c_name, 10000, c_phone))) FROM tpch.sf1.customer",
                        150_000,
                        "EXCEEDED_LOCAL_MEMORY_LIMIT",
                        "VALUE_TOO_LARGE");
            case LARGE_VALUE ->
                createFinite(
                        kind,
                        COUNT_NATIONS + "length(array_join(repeat(rpad(n_name, 500000, 'x'), 10000), '')) > 0",
                        NATION_COUNT,
                        "EXCEEDED_LOCAL_MEMORY_LIMIT",
                        "VALUE_TOO_LARGE",
                        "INVALID_FUNCTION_ARGUMENT");
            case ABANDONED_RESULT ->
                new ExtremeQuery(
                        createQuery(
                                kind, NO_VALUE, "SELECT * FROM tpch.sf1.customer", Map.of(), ProtocolClient.ABANDONED),
                        Behavior.ABANDON,
                        NO_VALUE);
            case SPILL_PAST_LIMIT ->
                new ExtremeQuery(
                        createQuery(kind, NO_VALUE, """
                SELECT max(r) FROM (SELECT rank() OVER (ORDER BY sha512(to_big_endian_64(x * 10000 + y))) r
                FROM UNNEST(sequence(1, 10000)) a(x), UNNEST(sequence(1, 10000)) b(y))""", Map.of(), "EXCEEDED_SPILL_LIMIT"),
                        Behavior.cancelBeforePoll(MAX_SPILL_POLL_COUNT),
                        NO_VALUE);
            case ENDLESS_SHUFFLE -> createEndless(kind, random, Map.of(), """
                SELECT max(r) FROM (SELECT rank() OVER (ORDER BY a.c_comment || b.c_comment || c.c_comment) r
                FROM tpch.tiny.customer a, tpch.tiny.customer b, tpch.tiny.customer c)""");
            // The planner folds this constant, which takes 10^12 steps.
            case ENDLESS_PLANNING -> createEndless(kind, random, Map.of(), COUNT_NATIONS + """
                n_nationkey < reduce(sequence(1, 10000), BIGINT '1', (s, x) -> reduce(sequence(1, 10000), s,
                    (t, y) -> reduce(sequence(1, 10000), t, (u, z) -> (u * z + x + y) % 1000003, u -> u), t -> t), s -> s)""");
            case ENDLESS_RECURSION -> createEndless(kind, random, Map.of("max_recursion_depth", "130"), """
                WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL
                    SELECT n + 1 FROM t WHERE n < 129)
                SELECT sum(n % c_custkey) FROM t, tpch.sf1000.customer""");
            case ENDLESS_JOIN -> createEndless(kind, random, Map.of(), """
                SELECT count(*) FROM tpch.sf1.customer a JOIN tpch.sf1.customer b ON strpos(a.c_comment, b.c_phone) > 0""");
            case ENDLESS_ROW_PATTERN -> createEndless(kind, random, Map.of(), """
                SELECT count(*) FROM tpch.sf1.customer MATCH_RECOGNIZE (ORDER BY c_custkey MEASURES count(*) AS n
                    PATTERN (A+ B) DEFINE B AS c_custkey < first(c_custkey))""");
            case ENDLESS_LAMBDA -> createEndless(kind, random, Map.of(), """
                SELECT count(*) FROM tpch.tiny.customer WHERE reduce(sequence(1, 10000), c_custkey,
                    (s, x) -> reduce(sequence(1, 10000), s, (t, y) -> (t * y + x) % 1000003, t -> t), s -> s) < 0""");
        };
    }

    /** Returns an ordinary query that builds the TPC-H text pool, which a worker keeps once any query has read a comment. */
    static ExtremeQuery createWarmUp() {
        ClientQuery query = ClientQuery.create("text_pool", COUNT_NATIONS + "length(n_comment) > 0", Map.of());
        return new ExtremeQuery(query, Behavior.READ_ONCE, NATION_COUNT);
    }

    List<ReferenceAnswer> listReferences() {

        return ReferenceAnswer.createForAllClients(query.name(), Answer.ofValue(expectedValue));
    }

    private static ExtremeQuery createFinite(Kind kind, String sql, long expectedValue, String... allowedErrorNames) {
        return new ExtremeQuery(
                createQuery(kind, expectedValue, sql, Map.of(), allowedErrorNames), Behavior.READ_AGAIN, expectedValue);
    }

    private static ExtremeQuery createWithProperty(
            Kind kind, String name, String value, long expectedValue, String... allowedErrorNames) {
        ClientQuery query = createQuery(
                kind, expectedValue, COUNT_NATIONS + "n_name <> ''", Map.of(name, value), allowedErrorNames);
        return new ExtremeQuery(query, Behavior.READ_AGAIN, expectedValue);
    }

    private static ExtremeQuery createEndless(
            Kind kind, RandomGenerator random, Map<String, String> properties, String sql) {
        // A poll of a running query takes one second.
        return new ExtremeQuery(
                createQuery(kind, NO_VALUE, sql, properties),
                Behavior.cancelBeforePoll(random.nextInt(2, 6)),
                NO_VALUE);
    }

    private static ClientQuery createQuery(
            Kind kind, long expectedValue, String sql, Map<String, String> properties, String... allowedErrorNames) {
        return ClientQuery.create(kind + "=" + expectedValue, sql, properties)
                .withUser(USER)
                .withAllowedErrors(Set.of(allowedErrorNames));
    }

    private static String joinItems(int count, String separator, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
    }

    /** Returns code points of every UTF-8 length, control characters and unassigned ones included, without a quote. */
    private static String createText(int codePointCount, RandomGenerator random) {
        return IntStream.generate(() -> random.nextInt((Character.MAX_CODE_POINT + 1) >> random.nextInt(14)))
                .filter(codePoint -> codePoint != '\'' && Character.getType(codePoint) != Character.SURROGATE)
                .limit(codePointCount)
                .mapToObj(Character::toString)
                .collect(joining());
    }
}
