package dev.bobbin.gateway.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.http.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImpersonationRulesTest {
    @ParameterizedTest
    @ValueSource(strings = {"""
                {"original_user": "tool", "new_user": "(?!web_).*", "allow": false}, {"original_user": "tool", "new_user": ".*"}""", """
                {"original_user": "tool", "new_user": "(?!ann$|WEB_).*"}"""})
    void matchThatDependsOnLetterCaseAllowsNothing(String rules) {
        assertThat(List.of("Ann", "WEB_eve"))
                .noneMatch(user -> parseRules(rules).canImpersonate("tool", user));
    }

    @Test
    void denialAppliesToTheOriginalUserInAnyLetterCase() {
        ImpersonationRules rules = parseRules("""
                {"original_user": "tool", "new_user": ".*", "allow": false}, {"original_user": ".*", "new_user": ".*"}""");
        assertThat(rules.canImpersonate("Tool", "ann")).isFalse();
        assertThat(rules.canImpersonate("other", "ann")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "\"\""})
    void refusesAnUnsetValueOfAllow(String value) {
        assertThatThrownBy(() ->
                        parseRules("{\"original_user\": \"a\", \"new_user\": \"b\", \"allow\": %s}".formatted(value)))
                .hasMessageContaining("expected true or false");
    }

    private static ImpersonationRules parseRules(String rules) {
        return Json.parseStrictly("{\"impersonation\": [%s]}".formatted(rules), ImpersonationRules.class);
    }
}
