package dev.bobbin.gateway.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.session.Session;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SessionHeaders;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpFields;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingRulesTest {
    private static final RoutingRules RULES = RoutingRules.parse("""
            {"rules": [
               {"user": "etl_.*", "source": "airflow", "group": "night"},
               {"userGroup": "finance|sales", "group": "reports"},
               {"clientTag": "heavy", "group": "large"},
               {"requestedGroup": "night", "group": "default"}],
             "userLimits": [{"user": "etl_.*", "maxLiveQueries": 50}, {"user": "[a-z]+", "maxLiveQueries": 5}]}
            """);

    @ParameterizedTest
    @CsvSource({
        "etl_1,airflow,heavy,,night",
        "etl_1,,,,default",
        "my_etl_1,airflow,,,default",
        "ann,,heavy,adhoc,large",
        "ann,,,night,default",
        "ann,,,adhoc,adhoc"
    })
    void selectsFirstMatch(String user, String source, String tag, String requestedGroup, String expectedGroup) {
        HttpFields headers = HttpFields.build()
                .put(ProtocolHeaders.USER, user)
                .put(ProtocolHeaders.SOURCE, source)
                .put(ProtocolHeaders.CLIENT_TAGS, tag);
        assertThat(RULES.selectGroup(SessionHeaders.parseSession(headers, 0, 0), requestedGroup))
                .isEqualTo(expectedGroup);
    }

    @ParameterizedTest
    @CsvSource({"'staff,sales',reports", "presales,default", ",default"})
    void selectsByUserGroup(String userGroups, String expectedGroup) {
        HttpFields headers =
                HttpFields.build().put(ProtocolHeaders.USER, "ann").put(ProtocolHeaders.GROUPS, userGroups);
        assertThat(RULES.selectGroup(SessionHeaders.parseSession(headers, 0, 0), null))
                .isEqualTo(expectedGroup);
    }

    @Test
    void unknownGroupsDoNotSkipARule() {
        RoutingRules rules = RoutingRules.parse("""
                {"rules": [{"user": "etl", "group": "batch"}, {"userGroup": "sales", "group": "reports"}]}""");
        rules.checkSelection(Session.of("etl", null, null, 0).withGroups(null), null);
        rules.checkSelection(Session.of("ann", null, null, 0), null);
        assertThatThrownBy(() ->
                        rules.checkSelection(Session.of("ann", null, null, 0).withGroups(null), null))
                .hasMessageContaining("which are unknown");
    }

    @Test
    void findsUserLimit() {
        assertThat(Stream.of("etl_1", "ann", "R2").map(RULES::findUserLimit))
                .containsExactly(Optional.of(50), Optional.of(5), Optional.empty());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{\"rule\": []}|unknown property 'rule'",
                "{\"rules\": [{\"user\": \"a\"}]}|needs a group",
                "{\"rules\": [{\"user\": \"(\", \"group\": \"g\"}]}|Unclosed group",
                "{\"userLimits\": [{\"user\": \"a\"}]}|maxLiveQueries",
                "{} x|line 1",
                "null|expected an object"
            })
    void rejectsInvalidRules(String json, String expectedMessage) {
        assertThatThrownBy(() -> RoutingRules.parse(json))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
