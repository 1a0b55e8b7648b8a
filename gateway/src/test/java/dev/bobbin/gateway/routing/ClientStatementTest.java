package dev.bobbin.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.id.QueryId;
import dev.bobbin.http.protocol.ProtocolHeaders;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.Test;

class ClientStatementTest {
    @Test
    void limitsAUserNameInBytes() {
        assertThat(createStatement("a".repeat(2048)).session().user()).hasSize(2048);
        assertThatThrownBy(() -> createStatement("é".repeat(2000))).hasMessageContaining("4000 bytes");
    }

    @Test
    void submissionStaysOneWhenItsTargetIsReplaced() {
        ClientStatement replaced = createStatement("ann")
                .createSubmission("CALL system.runtime.resume_query('a_gateway')")
                .replaceQueryId(new QueryId("a_gateway"), new QueryId("b_c1"));

        assertThat(replaced.sql()).contains("b_c1");
        assertThat(replaced.hasHeader(ProtocolHeaders.SUBMIT_ONLY)).isTrue();
    }

    private static ClientStatement createStatement(String user) {
        return ClientStatement.create(
                "SELECT 1", "http://localhost", HttpFields.build().put(ProtocolHeaders.USER, user));
    }
}
