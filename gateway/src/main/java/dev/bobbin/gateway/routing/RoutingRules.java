package dev.bobbin.gateway.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import dev.bobbin.core.session.Session;
import dev.bobbin.gateway.cluster.ClusterDefinition;
import dev.bobbin.http.Json;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses a statement's routing group and its user's limit. In each list the first match wins. */
public record RoutingRules(List<Rule> rules, List<UserLimit> userLimits) {
    /**
     * Each condition is a regular expression for the whole value, and an absent condition matches everything.
     *
     * @param userGroup matches one of the user's groups
     * @param requestedGroup matches the header {@code X-Trino-Routing-Group}
     */
    public record Rule(
            @Nullable String user,
            @Nullable String userGroup,
            @Nullable String source,
            @Nullable String clientTag,
            @Nullable String requestedGroup,
            String group) {
        public Rule {
            checkArgument(!Strings.nullToEmpty(group).isBlank(), "A rule needs a group");
            Stream.of(user, userGroup, source, clientTag, requestedGroup)
                    .filter(Objects::nonNull)
                    .forEach(Pattern::compile);
        }

        boolean matches(Session session, @Nullable String groupHeader) {
            return matchesOtherConditions(session, groupHeader)
                    && (userGroup == null || session.getIdentity().hasGroup(Pattern.compile(userGroup)));
        }

        private boolean matchesOtherConditions(Session session, @Nullable String groupHeader) {
            return matchesValue(user, session.user())
                    && matchesValue(source, session.source())
                    && matchesValue(requestedGroup, groupHeader)
                    && (clientTag == null || session.clientTags().stream().anyMatch(tag -> tag.matches(clientTag)));
        }
    }

    /** Limits the live queries of each matching user, over all clusters. */
    public record UserLimit(@Nullable String user, int maxLiveQueries) {
        public UserLimit {
            checkArgument(maxLiveQueries > 0, "Invalid maxLiveQueries %s: expected at least 1", maxLiveQueries);
            Stream.ofNullable(user).forEach(Pattern::compile);
        }
    }

    public RoutingRules {
        rules = List.copyOf(requireNonNullElse(rules, List.of()));
        userLimits = List.copyOf(requireNonNullElse(userLimits, List.of()));
    }

    /** @throws IllegalArgumentException if the text is malformed, has an unknown property, or has an invalid value */
    public static RoutingRules parse(String json) {
        return Json.parseStrictly(json, RoutingRules.class);
    }

    /** Returns the group of the first matching rule, else the requested group, else the default group. */
    public String selectGroup(Session session, @Nullable String requestedGroup) {
        return rules.stream()
                .filter(rule -> rule.matches(session, requestedGroup))
                .map(Rule::group)
                .findFirst()
                .orElse(requireNonNullElse(requestedGroup, ClusterDefinition.DEFAULT_GROUP));
    }

    /** Raises PERMISSION_DENIED if the result of {@link #selectGroup} depends on unknown groups. */
    public void checkSelection(Session session, @Nullable String requestedGroup) {
        rules.stream()
                .filter(rule -> rule.matchesOtherConditions(session, requestedGroup))
                .findFirst()
                .filter(rule -> rule.userGroup() != null)
                .ifPresent(_ -> session.getIdentity().checkGroupsAreKnown("the userGroup of a routing rule"));
    }

    public Optional<Integer> findUserLimit(String user) {
        return userLimits.stream()
                .filter(limit -> matchesValue(limit.user(), user))
                .map(UserLimit::maxLiveQueries)
                .findFirst();
    }

    private static boolean matchesValue(@Nullable String pattern, @Nullable String value) {
        return pattern == null || (value != null && value.matches(pattern));
    }
}
