package dev.bobbin.gateway.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Strings;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ReloadingFile;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.http.Json;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The users as whom another may run statements, in Trino's syntax. The first matching rule applies; without one, none may.
 *
 * @param rules is for the coordinators
 */
record ImpersonationRules(
        @Nullable List<ImpersonationRule> impersonation,
        @Nullable JsonNode rules) {
    static final ImpersonationRules NONE = new ImpersonationRules(null, null);

    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\$(\\d)");

    /**
     * @param newUser a regular expression, in which {@code $1} is the text of the first group of {@code originalUser}
     * @param allow a node, because Jackson binds an empty text like an omitted boolean
     */
    record ImpersonationRule(
            @JsonProperty("original_user") String originalUser,
            @JsonProperty("new_user") String newUser,
            @Nullable JsonNode allow) {
        ImpersonationRule {
            checkArgument(
                    originalUser != null && newUser != null,
                    "an impersonation rule needs 'original_user' and 'new_user'");
            checkArgument(
                    allow == null || allow.asString().matches("true|false"),
                    "'allow' is %s; expected true or false",
                    allow);
            int groupCount = Pattern.compile(originalUser).matcher("").groupCount();
            var _ = compilePattern(newUser, 0, index -> {
                checkArgument(index <= groupCount, "'%s' has no group %s", originalUser, index);
                return "";
            });
        }

        boolean isAllowing() {
            return allow == null || allow.asBoolean();
        }

        /** LDAP gives a user's groups to that name in any letter case, so a match that depends on case denies, and does not allow. */
        boolean matchesUsers(String original, String target) {
            boolean matchesExactly = matchesUsers(original, target, 0);
            boolean matchesIgnoringCase = matchesUsers(original, target, Pattern.CASE_INSENSITIVE);
            return isAllowing() ? matchesExactly && matchesIgnoringCase : matchesExactly || matchesIgnoringCase;
        }

        private boolean matchesUsers(String original, String target, int flags) {
            Matcher matcher = Pattern.compile(originalUser, flags).matcher(original);
            return matcher.matches()
                    && compilePattern(newUser, flags, index -> Strings.nullToEmpty(matcher.group(index)))
                            .matcher(target)
                            .matches();
        }
    }

    /** Follows the changes of the access rules file. */
    static Supplier<ImpersonationRules> watch(Configuration configuration) {
        return configuration.find(SecurityConfig.ACCESS_RULES_FILE).isEmpty()
                ? () -> NONE
                : ReloadingFile.open(
                        SecurityConfig.ACCESS_RULES_FILE,
                        configuration,
                        json -> Json.parseStrictly(json, ImpersonationRules.class));
    }

    boolean canImpersonate(String original, String target) {
        return impersonation != null
                && impersonation.stream()
                        .filter(rule -> rule.matchesUsers(original, target))
                        .findFirst()
                        .filter(ImpersonationRule::isAllowing)
                        .isPresent();
    }

    private static Pattern compilePattern(String template, int flags, IntFunction<String> groupText) {
        return Pattern.compile(
                GROUP_REFERENCE
                        .matcher(template)
                        .replaceAll(reference -> Matcher.quoteReplacement(
                                Pattern.quote(groupText.apply(Integer.parseInt(reference.group(1)))))),
                flags);
    }
}
