package dev.bobbin.gateway.usage;

import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.gateway.error.GatewayErrorCode;
import dev.bobbin.gateway.history.HistoryStore;
import dev.bobbin.gateway.history.QueryReport;
import dev.bobbin.gateway.history.ReportStore;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.http.Json;
import dev.bobbin.http.protocol.QuerySummary;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An ended query as the history has it. {@code report} is null if no cluster has delivered one. */
record CompletedQuery(QuerySummary summary, @Nullable QueryReport report) {
    private static final Logger LOG = LoggerFactory.getLogger(CompletedQuery.class);

    private record Event(
            QueryId queryId,
            String cluster,
            String user,
            @Nullable String source,
            @Nullable String catalog,
            @Nullable String schema,
            @Nullable String resourceGroup,
            String sql,
            String state,
            @Nullable String errorName,
            @Nullable String errorMessage,
            String createTime,
            String endTime,
            QueryReport.@Nullable ResourceUse statistics) {}

    /** Returns empty if the query has expired or its ID or summary is damaged. A damaged report is omitted. */
    static Optional<CompletedQuery> find(Database database, String storedId) {
        if (!QueryId.isValid(storedId)) {
            return Optional.empty();
        }
        QueryId queryId = new QueryId(storedId);
        QuerySummary summary = null;
        QueryReport report = null;
        try {
            summary = new HistoryStore(database).find(queryId).orElse(null);
            report = new ReportStore(database).find(queryId).orElse(null);
        } catch (CorruptRecordException e) {
            LOG.warn("The usage and the event of query {} are incomplete", queryId, e);
        }
        return summary == null ? Optional.empty() : Optional.of(new CompletedQuery(summary, report));
    }

    long getEndEpochMillis() {
        return summary.createdEpochMillis() + summary.elapsedMillis();
    }

    boolean hasFailed() {
        return summary.errorName() != null
                && !summary.errorName().equals(StandardErrorCode.USER_CANCELED.name())
                && !summary.errorName().equals(GatewayErrorCode.QUERY_MOVED.name());
    }

    long getProcessedBytes() {
        return report == null ? 0 : report.statistics().processedBytes();
    }

    /** A statement that ends in the gateways has only waited. */
    long getQueuedMillis() {
        if (report == null) {
            return summary.queryId().getClusterId().equals(ClusterDefinition.GATEWAY_ID) ? summary.elapsedMillis() : 0;
        }
        return report.statistics().queuedMillis();
    }

    /** Returns one line of JSON. */
    String formatEvent() {
        return Json.MAPPER.writeValueAsString(new Event(
                summary.queryId(),
                summary.queryId().getClusterId(),
                summary.user(),
                summary.source(),
                report == null ? null : report.catalog(),
                report == null ? null : report.schema(),
                report == null ? null : report.resourceGroup(),
                report == null ? summary.sql() : report.sql(),
                summary.state(),
                summary.errorName(),
                summary.errorMessage(),
                Instant.ofEpochMilli(summary.createdEpochMillis()).toString(),
                Instant.ofEpochMilli(getEndEpochMillis()).toString(),
                report == null ? null : report.statistics()));
    }
}
