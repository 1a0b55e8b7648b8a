package dev.bobbin.gateway.login;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ClaimMappingTest {
    private static final ClaimMapping OMITTING = new ClaimMapping("sub", "groups", true, Set.of("profile"));

    @Test
    void missingClaimIsEmptyOnlyWithAllScopesOfAProviderThatOmitsIt() {
        assertThat(readGroups(OMITTING, Map.of("scope", "openid profile"))).isEmpty();
        assertThat(readGroups(OMITTING, Map.of("scp", List.of("profile")))).isEmpty();
        assertThat(readGroups(OMITTING.requireGroupsClaim(), Map.of("scope", "profile")))
                .isNull();
        assertThat(readGroups(OMITTING, Map.of("scope", "openid"))).isNull();
        assertThat(readGroups(OMITTING, Map.of())).isNull();
        assertThat(readGroups(OMITTING, Map.of("scope", "profile", "hasgroups", true)))
                .isNull();
    }

    @Test
    void ambiguousValueIsUnknown() {
        assertThat(readGroups(OMITTING, Map.of("groups", "staff"))).containsExactly("staff");
        assertThat(readGroups(OMITTING, Map.of("groups", "cn=staff,dc=test"))).containsExactly("cn=staff,dc=test");
        assertThat(readGroups(OMITTING, Map.of("groups", "staff,contractors"))).isNull();
        assertThat(readGroups(OMITTING, Map.of("groups", List.of(Map.of("name", "staff")))))
                .isNull();
    }

    private static @Nullable List<String> readGroups(ClaimMapping mapping, Map<String, Object> otherClaims) {
        Map<String, Object> claims = new HashMap<>(otherClaims);
        claims.put("sub", "ann");
        return mapping.findIdentity(claims).orElseThrow().groups();
    }
}
