package dev.bobbin.planner.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ReloadingFile;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.directory.UserDirectory;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Decides which catalogs, schemas and tables a user may use. The first matching rule applies; without one, none may. A user whose
 * groups are unknown gets no more than any set of groups would give them.
 */
public final class AccessRules {
    public static final AccessRules ALLOW_ALL = new AccessRules(
            List.of(new AccessRule(null, null, null, null, null, Access.WRITE, null, null)),
            new UserDirectory(Configuration.of(Map.of())),
            new RuleSession(ZoneOffset.UTC));

    // A misspelled or repeated property would silently widen a rule.
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    /** The omission of one of these widens a rule, so the null that a template writes for an unset variable does not count as one. */
    private static final List<String> WIDENING_PROPERTIES =
            List.of("user", "group", "catalog", "schema", "table", "filter", "columns", "mask", "allow");

    enum Access {
        NONE,
        READ,
        /** Reading, changing rows, creating and dropping, and showing a table to others through a view. */
        WRITE
    }

    /** @param impersonation is for the gateways */
    record RulesFile(
            @Nullable List<AccessRule.Definition> rules,
            @Nullable JsonNode impersonation) {}

    private final List<AccessRule> rules;
    private final UserDirectory directory;
    private final RuleSession ruleSession;

    private AccessRules(List<AccessRule> rules, UserDirectory directory, RuleSession ruleSession) {
        this.ruleSession = ruleSession;
        this.rules = rules;
        this.directory = directory;
    }

    /** Follows the changes of the configured file. Without one, every user may use everything. */
    public static Supplier<AccessRules> watch(Configuration configuration) {
        if (configuration.find(SecurityConfig.ACCESS_RULES_FILE).isEmpty()) {
            return () -> ALLOW_ALL;
        }
        UserDirectory directory = new UserDirectory(configuration);
        RuleSession ruleSession = new RuleSession(configuration.get(SecurityConfig.RULE_TIME_ZONE));
        return ReloadingFile.open(
                SecurityConfig.ACCESS_RULES_FILE,
                configuration,
                json -> new AccessRules(parseRules(json), directory, ruleSession));
    }

    /** Returns the identity of a user other than the session's, such as a view's owner. */
    UserIdentity lookUpUser(String user) {
        UserIdentity identity = new UserIdentity(user, null);
        return rules.stream().anyMatch(rule -> rule.group() != null) ? directory.addGroups(identity) : identity;
    }

    /**
     * Returns the user's access to a table. For a null {@code table}, or a null {@code schema} too, it returns the highest
     * access that the user can have to anything inside the schema or the catalog.
     */
    Access getAccess(UserIdentity identity, String catalog, @Nullable String schema, @Nullable String table) {
        return computeAccess(rules, identity, catalog, schema, table);
    }

    /** Returns whether the user may write a table of any name in {@code catalog}. */
    boolean canChangeAllTables(UserIdentity identity, String catalog) {
        return rules.stream()
                .filter(rule -> rule.mayApply(identity, catalog, null, null))
                .takeWhile(rule -> rule.access() == Access.WRITE)
                .anyMatch(rule -> rule.schema() == null
                        && rule.table() == null
                        && !rule.isAmbiguous(identity, catalog, null, null));
    }

    /** Returns whether a rule may deny or restrict a table of {@code catalog} for the user. */
    boolean hasLimitingRule(UserIdentity identity, String catalog) {
        return !canChangeAllTables(identity, catalog)
                && rules.stream()
                        .anyMatch(rule -> (rule.restriction() != null || rule.access() == Access.NONE)
                                && rule.mayApply(identity, catalog, null, null));
    }

    RuleSession getRuleSession() {
        return ruleSession;
    }

    /**
     * Returns the number, from 1, of a rule that restricts or denies {@code name}, and whose users a later rule could give more of
     * {@code newName}. A table may leave a schema or a catalog that is denied as a whole, as when it is published.
     */
    OptionalInt findRuleEndedByRename(TableName name, TableName newName) {
        for (int index = 0; index < rules.size(); index++) {
            AccessRule rule = rules.get(index);
            if ((rule.restriction() != null
                            || (rule.access() == Access.NONE
                                    && rule.table() != null
                                    && !isPublication(rule, name, newName)))
                    && mayApplyToTable(rule, name)
                    && !mayApplyToTable(rule, newName)
                    && mayGrantMoreAfter(index, newName)) {
                return OptionalInt.of(index + 1);
            }
        }
        return OptionalInt.empty();
    }

    /** Returns the number, from 1, of a rule that may apply to {@code view}, and whose {@code view_environment} names another than {@code user}. */
    OptionalInt findForeignViewEnvironment(String user, TableName view) {
        for (int index = 0; index < rules.size(); index++) {
            AccessRule rule = rules.get(index);
            if (rule.viewUser() != null && !user.equals(rule.viewUser()) && mayApplyToTable(rule, view)) {
                return OptionalInt.of(index + 1);
            }
        }
        return OptionalInt.empty();
    }

    /** Returns whether the rename removes a prefix or a suffix by which {@code denial} hides unfinished tables, such as {@code __dbt_tmp}. */
    private static boolean isPublication(AccessRule denial, TableName name, TableName newName) {
        return !denial.restrictsTableNamed(name.table())
                && name.table().length() > newName.table().length()
                && (name.table().startsWith(newName.table()) || name.table().endsWith(newName.table()));
    }

    /** Returns the rule that would restrict or deny a table for the user if it still had {@code originalName}, unless its present rule does the same. */
    Optional<AccessRule> findRuleOfOriginalName(UserIdentity identity, TableName originalName, TableName name) {
        Predicate<AccessRule> appliesNow = rule -> rule.mayApply(identity, name.catalog(), name.schema(), name.table());
        Optional<AccessRule> present = rules.stream().filter(appliesNow).findFirst();
        return rules.stream()
                .takeWhile(appliesNow.negate())
                .filter(rule ->
                        rule.mayApply(identity, originalName.catalog(), originalName.schema(), originalName.table()))
                .findFirst()
                .filter(rule -> rule.restrictsTableNamed(originalName.table())
                        && present.filter(other -> hasSameRestriction(other, rule))
                                .isEmpty());
    }

    /** Returns the number, from 1, of a rule that masks or denies {@code column} of a table, and not {@code newColumn}. */
    OptionalInt findRuleEndedByRename(TableName name, String column, String newColumn) {
        return IntStream.rangeClosed(1, rules.size())
                .filter(number -> {
                    AccessRule rule = rules.get(number - 1);
                    return rule.restriction() != null
                            && mayApplyToTable(rule, name)
                            && rule.restriction().hasColumnRule(column)
                            && !rule.restriction().hasColumnRule(newColumn);
                })
                .findFirst();
    }

    /** Patterns cannot be compared, so the users of two rules may always overlap, and one has all of the other's only by the same text. */
    private boolean mayGrantMoreAfter(int ruleIndex, TableName name) {
        for (int index = 0; index < rules.size(); index++) {
            AccessRule other = rules.get(index);
            if (!mayApplyToTable(other, name)) {
                continue;
            }
            if (index > ruleIndex
                    && other.access() != Access.NONE
                    && !hasSameRestriction(other, rules.get(ruleIndex))) {
                return true;
            }
            if (other.hasAllUsersOf(rules.get(ruleIndex))) {
                return false;
            }
        }
        return false;
    }

    private static boolean hasSameRestriction(AccessRule first, AccessRule second) {
        return first.restriction() != null && first.restriction().equals(second.restriction());
    }

    private static boolean mayApplyToTable(AccessRule rule, TableName name) {
        return rule.mayApplyToObject(name.catalog(), name.schema(), name.table());
    }

    /**
     * Returns whether a rule denies or restricts {@code ancestor}, and another decides its partition {@code name} without naming it. A rule names it
     * by a {@code table} pattern that does not match the ancestor.
     */
    boolean bypassesAncestorRule(UserIdentity identity, TableName name, TableName ancestor) {
        List<AccessRule> ownRules = listDecidingRules(identity, name);
        return listDecidingRules(identity, ancestor).stream()
                        .anyMatch(rule -> (rule.restriction() != null || rule.access() == Access.NONE)
                                && !ownRules.contains(rule))
                && ownRules.stream()
                        .anyMatch(rule -> rule.access() != Access.NONE
                                && (rule.table() == null
                                        || rule.mayApplyToObject(name.catalog(), name.schema(), ancestor.table())));
    }

    /** Returns the rules that may apply to {@code name}, up to the first that certainly does. */
    private List<AccessRule> listDecidingRules(UserIdentity identity, TableName name) {
        List<AccessRule> deciding = new ArrayList<>();
        for (AccessRule rule : rules) {
            if (rule.mayApply(identity, name.catalog(), name.schema(), name.table())) {
                deciding.add(rule);
                if (!rule.isAmbiguous(identity, name.catalog(), name.schema(), name.table())) {
                    break;
                }
            }
        }
        return deciding;
    }

    /** Returns the {@code view_environment} of the first rule that may apply to {@code view}, if that rule certainly does. */
    Optional<String> findViewUser(UserIdentity identity, TableName view) {
        return listDecidingRules(identity, view).stream()
                .findFirst()
                .filter(rule -> !rule.isAmbiguous(identity, view.catalog(), view.schema(), view.table()))
                .map(AccessRule::viewUser);
    }

    List<Integer> listDecidingRuleNumbers(UserIdentity identity, TableName name) {
        return listDecidingRules(identity, name).stream()
                .map(rule -> rules.indexOf(rule) + 1)
                .toList();
    }

    List<AccessRule> getRules() {
        return rules;
    }

    String describeRules() {
        return rules.toString();
    }

    /** Returns the access to the schema itself and to its functions, which rules for single tables do not decide. */
    Access getSchemaAccess(UserIdentity identity, SchemaName schema) {
        return computeAccess(
                rules.stream().filter(rule -> rule.table() == null).toList(),
                identity,
                schema.catalog(),
                schema.schema(),
                null);
    }

    /** @throws BobbinException if a rule with a restriction is {@link AccessRule#isAmbiguous} */
    Optional<TableRestriction> findRestriction(UserIdentity identity, TableName name) {
        for (AccessRule rule : rules) {
            if (!rule.mayApply(identity, name.catalog(), name.schema(), name.table())) {
                continue;
            }
            if (!rule.isAmbiguous(identity, name.catalog(), name.schema(), name.table())) {
                return Optional.ofNullable(rule.restriction());
            }
            if (rule.restriction() != null) {
                throw new BobbinException(
                        StandardErrorCode.PERMISSION_DENIED,
                        "Access Denied: the rules for table %s depend on the groups of user '%s', which are unknown, or on the letter case of a name"
                                .formatted(name, identity.user()));
            }
        }
        return Optional.empty();
    }

    private static Access computeAccess(
            List<AccessRule> candidates,
            UserIdentity identity,
            String catalog,
            @Nullable String schema,
            @Nullable String table) {
        Access highest = Access.NONE;
        Access limit = Access.WRITE;
        for (AccessRule rule : candidates) {
            if (!rule.mayApply(identity, catalog, schema, table)) {
                continue;
            }
            boolean coversEverything =
                    (schema != null || rule.schema() == null) && (table != null || rule.table() == null);
            if (!rule.isAmbiguous(identity, catalog, schema, table)) {
                highest = Comparators.max(highest, Comparators.min(limit, rule.access()));
                if (coversEverything) {
                    break;
                }
            } else if (coversEverything) {
                limit = Comparators.min(limit, rule.restriction() == null ? rule.access() : Access.NONE);
            }
        }
        return highest;
    }

    private static List<AccessRule> parseRules(String json) {
        RulesFile file = requireNonNull(MAPPER.readValue(json, RulesFile.class), "expected an object");
        JsonNode tree = MAPPER.readTree(json);
        for (String property : WIDENING_PROPERTIES) {
            checkArgument(
                    tree.findValues(property).stream().noneMatch(JsonNode::isNull),
                    "the property '%s' is null; give it a value, or omit it",
                    property);
        }
        return requireNonNull(file.rules(), "the file needs the property 'rules'").stream()
                .map(AccessRule::of)
                .toList();
    }
}
