package dev.bobbin.gateway.login;

import com.google.common.base.Splitter;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.http.protocol.SessionHeaders;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a token that have its user and groups.
 *
 * @param omitsEmptyGroups whether a token that has all {@code claimScopes} lacks the groups claim only for a user without groups
 * @param claimScopes the scopes on which a claim can depend. A user can remove one from the request for a token
 */
record ClaimMapping(
        String principalField, @Nullable String groupsField, boolean omitsEmptyGroups, Set<String> claimScopes) {
    static final String SCOPE_CLAIM = "scope";

    /** Returns empty if the claims name no user reliably. */
    Optional<UserIdentity> findIdentity(Map<String, Object> claims) {
        if (!(claims.get(principalField) instanceof String user)
                || !SessionHeaders.isValidUser(user)
                || (principalField.equals("email")
                        && String.valueOf(claims.get("email_verified")).equals("false"))) {
            return Optional.empty();
        }
        return Optional.of(new UserIdentity(user, readGroups(claims)));
    }

    boolean hasAllClaims(Map<String, Object> claims) {
        return claims.containsKey(principalField) && (groupsField == null || claims.containsKey(groupsField));
    }

    /** Returns the mapping for claims that can lack the groups of any user. */
    ClaimMapping requireGroupsClaim() {
        return new ClaimMapping(principalField, groupsField, false, claimScopes);
    }

    /** Returns null if the groups are unknown. */
    private @Nullable List<String> readGroups(Map<String, Object> claims) {
        // Entra ID replaces a long list of groups by a reference, or by the claim hasgroups.
        if (groupsField == null
                || (claims.get("_claim_names") instanceof Map<?, ?> references
                        && references.containsKey(groupsField))) {
            return null;
        }
        return switch (claims.get(groupsField)) {
            case null ->
                omitsEmptyGroups
                                && !claims.containsKey("hasgroups")
                                && listScopes(claims).containsAll(claimScopes)
                        ? List.of()
                        : null;
            case List<?> names
            when names.stream().allMatch(name -> name instanceof String || name instanceof Number) ->
                names.stream().map(String::valueOf).toList();
            // Outside a distinguished name, a comma can separate groups or be part of one.
            case String name when !name.contains(",") || name.contains("=") -> List.of(name);
            case Number id -> List.of(id.toString());
            default -> null;
        };
    }

    private static List<?> listScopes(Map<String, Object> claims) {
        return switch (claims.getOrDefault(SCOPE_CLAIM, claims.get("scp"))) {
            case String text -> Splitter.on(' ').splitToList(text);
            case List<?> names -> names;
            case null, default -> List.of();
        };
    }
}
