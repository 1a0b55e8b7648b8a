package dev.bobbin.testing.gateway;

import static dev.bobbin.testing.gateway.RawClient.getErrorName;
import static dev.bobbin.testing.gateway.RawClient.getId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The error of a statement whose only cluster is lost, if its own first keyword does not show whether it is a read. */
class LostClusterOutcomeTest {
    private static final String READ_ERROR = "CLUSTER_UNAVAILABLE";
    private static final String WRITE_ERROR = "COMMIT_OUTCOME_UNKNOWN";

    @TempDir
    private Path directory;

    @AutoClose
    private ScriptedDeployment deployment;

    private RawClient client;

    @BeforeEach
    void startGateway() {
        deployment = new ScriptedDeployment(directory, 1, Map.of("gateway.failover-timeout", "1s"));
        client = deployment.startReadyGateway("gateway");
    }

    @Test
    void aResumeGetsTheErrorOfTheStatementThatItContinues() {
        String readId = failQuery(client.post("TABLE"));
        String writeId = failQuery(client.post("INSERT"));
        JsonNode read = postResume(readId);
        JsonNode write = postResume(writeId);
        JsonNode secondRead = postResume(failQuery(postResume(readId)));
        JsonNode secondWrite = postResume(failQuery(postResume(writeId)));
        JsonNode preparedRead = executePrepared("CALL system.resume_query(?)", " USING '%s'".formatted(readId));

        stopLeader();

        assertThat(fetchErrorName(read)).isEqualTo(READ_ERROR);
        assertThat(fetchErrorName(write)).isEqualTo(WRITE_ERROR);
        assertThat(fetchErrorName(secondRead)).isEqualTo(READ_ERROR);
        assertThat(fetchErrorName(secondWrite)).isEqualTo(WRITE_ERROR);
        assertThat(fetchErrorName(preparedRead)).isEqualTo(READ_ERROR);
    }

    @Test
    void aResumeOfAnUnknownStatementCountsAsAWrite() {
        JsonNode unknown = postResume("q_c1");
        JsonNode foreign = postResume(failQuery(client.withUser("bob").post("TABLE")));
        String nextId = "20270107_120000_00004_c1";
        JsonNode cyclic = postResume(nextId);
        assertThat(getId(cyclic)).isEqualTo(nextId);

        stopLeader();

        assertThat(fetchErrorName(unknown)).isEqualTo(WRITE_ERROR);
        assertThat(fetchErrorName(foreign)).isEqualTo(WRITE_ERROR);
        assertThat(fetchErrorName(cyclic)).isEqualTo(WRITE_ERROR);
    }

    /** In the history, a semicolon at the end of a line also separates a prepared statement from its {@code EXECUTE}. */
    @Test
    void aSemicolonInAPreparedWriteDoesNotMakeItARead() {
        JsonNode read = executePrepared("SELECT 1", "");
        JsonNode write = executePrepared("INSERT INTO t -- daily load;\nSELECT 1", "");
        JsonNode commented =
                executePrepared("/* USE s;\nEXECUTE IMMEDIATE -- preview\n'SELECT 1' */ INSERT INTO t TABLE u", "");

        stopLeader();

        assertThat(fetchErrorName(read)).isEqualTo(READ_ERROR);
        assertThat(fetchErrorName(write)).isEqualTo(WRITE_ERROR);
        assertThat(fetchErrorName(commented)).isEqualTo(WRITE_ERROR);
    }

    private JsonNode postResume(String queryId) {
        return client.post("CALL system.runtime.resume_query('%s')".formatted(queryId));
    }

    private JsonNode executePrepared(String sql, String usingClause) {
        return client.withHeader("X-Trino-Prepared-Statement", "p=" + URLEncoder.encode(sql, UTF_8))
                .post("EXECUTE p" + usingClause);
    }

    /** Returns the ID of the failed query. */
    private String failQuery(JsonNode registered) {
        ScriptedQuery query = deployment.getQuery(registered);
        query.finish(Optional.of(Failure.of(StandardErrorCode.EXCEEDED_TIME_LIMIT, "The time limit is exceeded")));
        client.withUser(query.session.user()).finish(registered);
        return getId(registered);
    }

    private void stopLeader() {
        deployment.clusters.getFirst().setLeader(ScriptedCluster.NO_LEADER);
    }

    private String fetchErrorName(JsonNode response) {
        return getErrorName(client.finish(response));
    }
}
