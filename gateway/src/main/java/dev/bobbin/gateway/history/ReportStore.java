package dev.bobbin.gateway.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.gateway.store.CorruptRecordException;
import dev.bobbin.gateway.store.Database;
import dev.bobbin.gateway.store.StoredJson;
import dev.bobbin.http.protocol.QuerySummary;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** The table of the compressed reports of ended queries. A row without a report is pending. */
public final class ReportStore {
    private final Database database;

    public ReportStore(Database database) {
        this.database = database;
    }

    void addPending(List<QuerySummary> queries) {
        database.updateAll(
                "INSERT INTO query_report VALUES (?, ?, ?, ?, NULL) ON CONFLICT (query_id) DO NOTHING",
                queries.stream()
                        .<@Nullable Object[]>map(query -> new @Nullable Object[] {
                            query.queryId().value(),
                            query.queryId().getClusterId(),
                            query.elapsedMillis(),
                            query.createdEpochMillis() + query.elapsedMillis()
                        })
                        .toList());
    }

    /** Returns the longest queries first, since their reports matter most if the collection falls behind. */
    List<QueryId> listPending(String clusterId, int limit) {
        return database.query(
                "SELECT query_id FROM query_report WHERE cluster_id = ? AND report_gzip IS NULL ORDER BY elapsed_millis DESC LIMIT ?",
                row -> new QueryId(row.getString(1)),
                clusterId,
                limit);
    }

    /** @param encodedReports results of {@link #encodeReport}, in one order for all gateways so that they cannot deadlock */
    void saveReports(SortedMap<QueryId, byte[]> encodedReports) {
        database.updateAll(
                "UPDATE query_report SET report_gzip = ? WHERE query_id = ? AND report_gzip IS NULL",
                encodedReports.entrySet().stream()
                        .<@Nullable Object[]>map(entry -> new @Nullable Object[] {
                            entry.getValue(), entry.getKey().value()
                        })
                        .toList());
    }

    void deletePending(QueryId queryId) {
        database.update("DELETE FROM query_report WHERE query_id = ? AND report_gzip IS NULL", queryId.value());
    }

    void deleteEndedBefore(long epochMillis) {
        database.update("DELETE FROM query_report WHERE ended_millis < ?", epochMillis);
    }

    public Optional<QueryReport> find(QueryId queryId) {
        return database
                .query(
                        "SELECT report_gzip FROM query_report WHERE query_id = ? AND report_gzip IS NOT NULL",
                        row -> row.getBytes(1),
                        queryId.value())
                .stream()
                .findFirst()
                .map(bytes -> decodeReport(bytes, "row %s of table query_report".formatted(queryId)));
    }

    static byte[] encodeReport(QueryReport report) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(StoredJson.encode(report).getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static QueryReport decodeReport(byte[] bytes, String origin) {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return StoredJson.decode(new String(input.readAllBytes(), UTF_8), QueryReport.class, origin);
        } catch (IOException e) {
            throw new CorruptRecordException(origin, e);
        }
    }
}
