package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getId;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ProcessCluster;
import dev.bobbin.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The statistics that the REST API gives to the web UI. */
class QueryStatisticsIT {
    @TempDir
    private static Path directory;

    @AutoClose
    private static ProcessCluster cluster;

    private static RawClient client;
    private static Path csvFile;
    private static Path parquetFile;

    @BeforeAll
    static void startCluster() throws IOException {
        Path tableDirectory = Files.createDirectories(directory.resolve("files/sales/notes"));
        csvFile = Files.writeString(
                tableDirectory.resolve("notes.csv"),
                "id,note\n" + ("1," + "x".repeat(100) + "\n").repeat(50_000) + "2,y\n".repeat(950_000));
        parquetFile = directory.resolve("files/sales/keys/keys.parquet");
        DuckDb.writeParquet(
                parquetFile,
                "SELECT n * 7919 % 100000 AS key, md5(n::varchar) || md5((-n)::varchar) AS note FROM range(100000) t(n)",
                "ROW_GROUP_SIZE 10240");
        cluster = ProcessCluster.start(
                directory.resolve("state"),
                "--workers=1",
                "--spool-nodes=2",
                "--set=catalog.lake.type=files",
                "--set=catalog.lake.location=" + directory.resolve("files"));
        client = new RawClient(cluster.getUri());
    }

    private static JsonNode fetchStatistics(JsonNode response) {
        JsonNode last = client.finish(response);
        assertThat(last.has("error")).as(last.toString()).isFalse();
        return client.getJson("/api/v1/queries/" + getId(last)).required("statistics");
    }

    @Test
    void countsTheRowsAndBytesOfAFullScan() throws IOException {
        JsonNode statistics = fetchStatistics(client.post("SELECT max(note) FROM lake.sales.notes"));
        assertThat(statistics.required("processedRowCount").asLong()).isEqualTo(1_000_000);
        assertThat(statistics.required("processedBytes").asLong()).isEqualTo(Files.size(csvFile));
    }

    @Test
    void omitsTheInputAfterALimit() throws IOException {
        JsonNode statistics = fetchStatistics(client.post("SELECT note FROM lake.sales.notes LIMIT 1"));
        assertThat(statistics.required("processedRowCount").asLong()).isBetween(1L, 50_000L);
        assertThat(statistics.required("processedBytes").asLong()).isBetween(1L, Files.size(csvFile) / 2);
    }

    /** The first 100,000 rows are 60% of the file, and more than the estimated row count of the whole file. */
    @Test
    void countsTheBytesOfAPartialScan() throws IOException {
        JsonNode statistics =
                fetchStatistics(client.post("SELECT max(note) FROM (SELECT note FROM lake.sales.notes LIMIT 100000)"));
        assertThat(statistics.required("processedBytes").asLong()).isLessThan(Files.size(csvFile));
    }

    /** Every row group may have the key, and only one has its note. */
    @Test
    void countsOnlyTheColumnChunksThatAParquetScanReads() throws IOException {
        long sizeBytes = Files.size(parquetFile);
        assertThat(fetchStatistics(client.post("SELECT max(note), sum(key) FROM lake.sales.keys"))
                        .required("processedBytes")
                        .asLong())
                .isBetween(sizeBytes * 99 / 100, sizeBytes);
        assertThat(fetchStatistics(client.post("SELECT note FROM lake.sales.keys WHERE key = 50000"))
                        .required("processedBytes")
                        .asLong())
                .isBetween(sizeBytes / 20, sizeBytes / 4);
    }

    @Test
    void queuedTimeIncludesTheWaitInTheGateway() {
        client.sendForJson("PUT", "/api/v1/clusters/c1/drain", "");
        JsonNode queued = client.post("SELECT count(*) FROM tpch.tiny.nation WHERE n_name > 'B'");
        Await.until(
                () -> client.poll(queued).requiredAt("/stats/queuedTimeMillis").asLong() >= 3000);
        client.sendForJson("DELETE", "/api/v1/clusters/c1/drain", "");
        assertThat(fetchStatistics(queued).required("queuedMillis").asLong()).isGreaterThanOrEqualTo(3000);
    }
}
