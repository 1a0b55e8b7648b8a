package dev.bobbin.gateway.history;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.SearchText;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.http.protocol.QuerySummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The table of queries with their owning clusters. The row of an ended query changes only if its outcome was unknown, or it is withdrawn. */
public final class HistoryStore {
    private static final String SELECT = "SELECT query_id, summary_json FROM query_history WHERE ";
    private static final Database.RowMapper<QuerySummary> SUMMARY_MAPPER =
            StoredJson.createRowMapper("query_history", QuerySummary.class);

    private static final String INSERT =
            "INSERT INTO query_history VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT (query_id) DO NOTHING";
    private static final String INSERT_PENDING_USAGE =
            "INSERT INTO pending_usage SELECT ?, ?, TRUE WHERE NOT EXISTS (SELECT 1 FROM query_usage WHERE query_id = ?) ON CONFLICT (query_id) DO NOTHING";
    private static final String UNKNOWN_OUTCOME_PATTERN =
            createErrorPattern(GatewayErrorCode.QUERY_OUTCOME_UNKNOWN.name());
    private static final String CANCELED_PATTERN = createErrorPattern(StandardErrorCode.USER_CANCELED.name());

    // These bound the heap that one user's statements can take in a search.
    private static final int MAX_RESUME_CALL_LENGTH = 2000;
    private static final int MAX_RESUME_CALL_COUNT = 5000;

    private final Database database;

    /** The last condition of each query. It omits a damaged row, which has no replica. */
    private final String checksumCondition;

    public HistoryStore(Database database) {
        this.database = database;
        checksumCondition = " AND " + database.formatChecksumCondition("summary_json", "summary_checksum");
    }

    /** No text of a user matches the pattern, because JSON escapes the quotes inside a string. */
    private static String createErrorPattern(String errorName) {
        return "%\"errorName\":\"" + errorName + "\"%";
    }

    public static boolean isWithdrawn(QuerySummary query) {
        return GatewayErrorCode.REGISTRATION_WITHDRAWN.name().equals(query.errorName());
    }

    /** Returns the statements that add an ended query unless it has a row. */
    public static List<Database.Update> createInserts(Database database, QuerySummary query) {
        return List.of(
                new Database.Update(INSERT, Arrays.asList(createRow(database, query, StoredJson.encode(query)))),
                new Database.Update(INSERT_PENDING_USAGE, Arrays.asList(createPendingUsageRow(query))));
    }

    private static @Nullable Object[] createPendingUsageRow(QuerySummary query) {
        return new @Nullable Object[] {
            query.queryId().value(), System.currentTimeMillis(), query.queryId().value()
        };
    }

    /** Requests that the usage of the ended ones among the saved {@code queries} is recorded. A repeated request has no effect. */
    public void addPendingUsage(List<QuerySummary> queries) {
        database.updateAll(
                INSERT_PENDING_USAGE,
                queries.stream()
                        .filter(QuerySummary::hasEnded)
                        .<@Nullable Object[]>map(HistoryStore::createPendingUsageRow)
                        .toList());
    }

    private static @Nullable Object[] createRow(Database database, QuerySummary query, String json) {
        return new @Nullable Object[] {
            query.queryId().value(),
            query.queryId().getClusterId(),
            query.user(),
            SearchText.normalize(query.sql()),
            query.createdEpochMillis(),
            query.state(),
            findEndMillis(query),
            json,
            database.computeChecksum(json)
        };
    }

    private static @Nullable Long findEndMillis(QuerySummary query) {
        return query.hasEnded() ? query.createdEpochMillis() + query.elapsedMillis() : null;
    }

    public void save(List<QuerySummary> queries) {
        List<@Nullable Object[]> inserts = new ArrayList<>();
        List<@Nullable Object[]> updates = new ArrayList<>();
        for (QuerySummary query : queries) {
            String id = query.queryId().value();
            String json = StoredJson.encode(query);
            inserts.add(createRow(database, query, json));
            updates.add(new @Nullable Object[] {
                query.createdEpochMillis(),
                query.state(),
                findEndMillis(query),
                json,
                database.computeChecksum(json),
                id,
                switch (Finality.of(query)) {
                    case LIVE, OUTCOME_UNKNOWN -> "";
                    case ENDED -> UNKNOWN_OUTCOME_PATTERN;
                    case WITHDRAWN -> "%";
                }
            });
        }
        database.updateAll(INSERT, inserts);
        // A query that was recorded with an unknown outcome is recorded again with its real one.
        database.updateAll(
                "DELETE FROM query_usage WHERE query_id IN (SELECT query_id FROM query_history WHERE query_id = ? AND summary_json LIKE ?)",
                queries.stream()
                        .filter(query -> Finality.of(query) == Finality.ENDED)
                        .<@Nullable Object[]>map(
                                query -> new @Nullable Object[] {query.queryId().value(), UNKNOWN_OUTCOME_PATTERN})
                        .toList());
        database.updateAll(
                "UPDATE query_history SET created_millis = ?, state = ?, ended_millis = ?, summary_json = ?, summary_checksum = ? WHERE query_id = ? AND (ended_millis IS NULL OR summary_json LIKE ?)",
                updates);
    }

    /** Replaces the search text of saved queries, which is at first that of the truncated summary. */
    void saveLongTexts(SortedMap<QueryId, String> sqlByQueryId) {
        database.updateAll(
                "UPDATE query_history SET sql_text = ? WHERE query_id = ? AND length(sql_text) <= ?",
                sqlByQueryId.entrySet().stream()
                        .<@Nullable Object[]>map(entry -> new @Nullable Object[] {
                            SearchText.normalize(entry.getValue()),
                            entry.getKey().value(),
                            QuerySummary.MAX_SQL_LENGTH
                        })
                        .toList());
    }

    public Optional<QuerySummary> find(QueryId queryId) {
        return database.query(SELECT + "query_id = ?" + checksumCondition, SUMMARY_MAPPER, queryId.value()).stream()
                .findFirst();
    }

    /** Returns the matching queries, newest first. */
    public List<QuerySummary> search(HistoryFilter filter) {
        String orderedId = "query_id COLLATE " + database.getBinaryCollation();
        StringBuilder sql =
                new StringBuilder(SELECT + "created_millis <= ? AND (created_millis < ? OR " + orderedId + " < ?)");
        List<Object> parameters = new ArrayList<>(
                List.of(filter.beforeEpochMillis(), filter.beforeEpochMillis(), filter.beforeQueryId()));
        BiConsumer<String, @Nullable String> addCondition = (condition, value) -> {
            if (value != null) {
                sql.append(" AND ").append(condition);
                parameters.add(value);
            }
        };
        addCondition.accept("user_name = ?", filter.requiredOwner());
        if (filter.user() != null) {
            List<String> userNames = listUserNames(filter.user());
            sql.append(" AND user_name IN (NULL")
                    .append(", ?".repeat(userNames.size()))
                    .append(")");
            parameters.addAll(userNames);
        }
        addCondition.accept("cluster_id = ?", filter.clusterId());
        addCondition.accept("state = ?", filter.state());
        if (filter.canceled() != null) {
            addCondition.accept(
                    filter.canceled() ? "summary_json LIKE ?" : "summary_json NOT LIKE ?", CANCELED_PATTERN);
        }
        if (filter.endedRange() != null) {
            sql.append(" AND ended_millis >= ? AND ended_millis < ?");
            parameters.addAll(List.of(
                    filter.endedRange().lowerEndpoint(), filter.endedRange().upperEndpoint()));
        }
        if (filter.text() != null) {
            sql.append(" AND (query_id LIKE ? ESCAPE '!' OR sql_text LIKE ? ESCAPE '!')");
            String pattern = "%" + filter.text().replaceAll("[!%_]", "!$0") + "%";
            parameters.addAll(List.of(pattern, pattern));
        }
        sql.append(checksumCondition)
                .append(" ORDER BY created_millis DESC, ")
                .append(orderedId)
                .append(" DESC LIMIT ")
                .append(filter.limit());
        return database.query(sql.toString(), SUMMARY_MAPPER, parameters.toArray());
    }

    /** Returns the stored names that equal {@code user} in any letter case. SQLite's {@code LOWER} changes only ASCII letters. */
    private List<String> listUserNames(String user) {
        return database.query("SELECT DISTINCT user_name FROM query_history", row -> row.getString(1)).stream()
                .filter(user::equalsIgnoreCase)
                .toList();
    }

    /** Returns the queries of {@code user} that may be calls of {@code resume_query}. */
    List<QuerySummary> listResumeCalls(String user, long createdSinceEpochMillis) {
        return database.query(
                SELECT
                        + "user_name = ? AND created_millis >= ? AND sql_text LIKE '%resume_query%' AND length(sql_text) <= ?"
                        + checksumCondition + " ORDER BY created_millis LIMIT ?",
                SUMMARY_MAPPER,
                user,
                createdSinceEpochMillis,
                MAX_RESUME_CALL_LENGTH,
                MAX_RESUME_CALL_COUNT);
    }

    public List<QuerySummary> listUnended(long createdBeforeEpochMillis) {
        return database.query(
                SELECT + "ended_millis IS NULL AND created_millis < ?" + checksumCondition,
                SUMMARY_MAPPER,
                createdBeforeEpochMillis);
    }

    public void deleteEndedBefore(long epochMillis) {
        database.update("DELETE FROM query_history WHERE ended_millis < ?", epochMillis);
    }
}
