package dev.bobbin.planner.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.planner.metadata.AccessRules.Access;
import dev.bobbin.planner.metadata.TableRestriction.RuleExpression;
import io.trino.sql.parser.ParsingException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One rule of the access rules file. Each pattern must match a whole name, and a missing one matches every name.
 *
 * @param viewUser the owner whose views read the tables that this owner may write without the user's row filters and column rules
 */
record AccessRule(
        @Nullable NamePattern user,
        @Nullable NamePattern group,
        @Nullable NamePattern catalog,
        @Nullable NamePattern schema,
        @Nullable NamePattern table,
        Access access,
        @Nullable TableRestriction restriction,
        @Nullable String viewUser) {
    /** A qualified name, a list, a glob or a padded name is a valid regular expression that misses the intended names. */
    private static final Pattern MISTYPED_ALTERNATIVE =
            Pattern.compile("\\w+([.,] *\\w+)+|\\w+[*%]|\"\\w+\"|\\s+\\w+\\s*|\\w+\\s+");

    /** A pattern as it is written, and for any letter case. With a negation, the second can match fewer names than the first. */
    record NamePattern(Pattern exact, Pattern caseInsensitive) {
        static @Nullable NamePattern compile(@Nullable String text) {
            return text == null
                    ? null
                    : new NamePattern(
                            Pattern.compile(text, Pattern.DOTALL),
                            Pattern.compile(text, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE | Pattern.DOTALL));
        }

        boolean matchesEither(String name) {
            return exact.matcher(name).matches() || matchesIgnoringCase(name);
        }

        boolean matchesBoth(String name) {
            return exact.matcher(name).matches() && matchesIgnoringCase(name);
        }

        boolean matchesIgnoringCase(String name) {
            return caseInsensitive.matcher(name).matches();
        }
    }

    /**
     * A rule as it is written. The columns, the filter and its environment are those of Trino's table rules. The patterns are strings, because Jackson binds
     * an empty {@link Pattern} as null.
     */
    record Definition(
            @Nullable String user,
            @Nullable String group,
            @Nullable String catalog,
            @Nullable String schema,
            @Nullable String table,
            @Nullable Access access,
            @Nullable List<ColumnRule> columns,
            @Nullable String filter,
            @JsonProperty("filter_environment") @Nullable Environment filterEnvironment,
            @JsonProperty("view_environment") @Nullable Environment viewEnvironment) {}

    /** @param optional whether a table may lack the column */
    record ColumnRule(
            @Nullable String name,
            @Nullable Boolean allow,
            @Nullable Boolean optional,
            @Nullable String mask,
            @JsonProperty("mask_environment") @Nullable Environment maskEnvironment) {}

    record Environment(@Nullable String user) {}

    static AccessRule of(Definition definition) {
        Access access = requireNonNull(definition.access(), "a rule needs the property 'access'");
        TableRestriction restriction = createRestriction(definition);
        // A writer could rename the table or a column, or copy a masked column into another.
        checkArgument(
                restriction == null || access == Access.READ,
                "a rule with a filter, a mask or a denied column needs the access 'read'");
        return new AccessRule(
                NamePattern.compile(definition.user()),
                NamePattern.compile(definition.group()),
                createObjectPattern(definition.catalog()),
                createObjectPattern(definition.schema()),
                createObjectPattern(definition.table()),
                access,
                restriction,
                definition.viewEnvironment() == null
                        ? null
                        : requireNonNull(
                                definition.viewEnvironment().user(), "the property 'view_environment' needs a 'user'"));
    }

    /** Returns whether the rule applies, or is {@link #isAmbiguous}. A null name matches every pattern. */
    boolean mayApply(
            UserIdentity identity, String catalogName, @Nullable String schemaName, @Nullable String tableName) {
        return mayMatch(user, identity.user())
                && mayApplyToObject(catalogName, schemaName, tableName)
                && (group == null
                        || identity.groups() == null
                        || identity.groups().stream().anyMatch(group::matchesEither));
    }

    /** Like {@link #mayApply}, for any user. */
    boolean mayApplyToObject(String catalogName, @Nullable String schemaName, @Nullable String tableName) {
        return mayMatch(catalog, catalogName) && mayMatch(schema, schemaName) && mayMatch(table, tableName);
    }

    /** Returns whether a rule that {@link #mayApply} needs unknown groups, or has a match that depends on letter case. */
    boolean isAmbiguous(
            UserIdentity identity, String catalogName, @Nullable String schemaName, @Nullable String tableName) {
        return (user != null && !user.matchesBoth(identity.user()))
                || (group != null && identity.getKnownGroups().stream().noneMatch(group::matchesBoth))
                || isExcluded(catalog, catalogName)
                || isExcluded(schema, schemaName)
                || isExcluded(table, tableName);
    }

    /** Returns whether the rule restricts or denies tables by their names, and not by a pattern alone, and one of those is {@code tableName}. */
    boolean restrictsTableNamed(String tableName) {
        return table != null
                && (restriction != null || access == Access.NONE)
                && Splitter.on(CharMatcher.anyOf("(|)"))
                        .splitToStream(table.exact().pattern())
                        .anyMatch(tableName::equalsIgnoreCase);
    }

    boolean hasAllUsersOf(AccessRule other) {
        return includesPattern(user, other.user) && includesPattern(group, other.group);
    }

    private static boolean includesPattern(@Nullable NamePattern pattern, @Nullable NamePattern other) {
        return pattern == null
                || (other != null
                        && pattern.exact().pattern().equals(other.exact().pattern()));
    }

    private static boolean mayMatch(@Nullable NamePattern pattern, @Nullable String name) {
        return pattern == null || name == null || pattern.matchesEither(name);
    }

    /** Object names are lower case, so an upper-case pattern would silently match nothing. */
    private static boolean isExcluded(@Nullable NamePattern pattern, @Nullable String objectName) {
        return pattern != null && objectName != null && !pattern.matchesIgnoringCase(objectName);
    }

    private static @Nullable NamePattern createObjectPattern(@Nullable String text) {
        checkArgument(
                text == null
                        || text.startsWith("(")
                        || Splitter.on('|').splitToStream(text).noneMatch(MISTYPED_ALTERNATIVE.asMatchPredicate()),
                "'%s' must be a regular expression for unqualified names, such as 'a|b' or 'a.*'. If it is one, put it in parentheses",
                text);
        return NamePattern.compile(text);
    }

    private static @Nullable TableRestriction createRestriction(Definition definition) {
        Set<String> names = new HashSet<>();
        Set<String> requiredColumns = new HashSet<>();
        Set<String> deniedColumns = new HashSet<>();
        Map<String, RuleExpression> masks = new HashMap<>();
        for (ColumnRule column : requireNonNullElse(definition.columns(), List.<ColumnRule>of())) {
            String name = requireNonNull(column.name(), "a column needs the property 'name'")
                    .toLowerCase(Locale.ROOT);
            checkArgument(names.add(name), "a rule has the column '%s' twice", name);
            checkArgument(
                    column.allow() != null || column.mask() != null,
                    "the column '%s' needs the property 'allow' or 'mask'",
                    name);
            if (!requireNonNullElse(column.optional(), false)) {
                requiredColumns.add(name);
            }
            if (!requireNonNullElse(column.allow(), true)) {
                deniedColumns.add(name);
            } else if (column.mask() != null) {
                masks.put(name, createExpression(column.mask(), column.maskEnvironment()));
            }
        }
        checkArgument(
                names.isEmpty() || !masks.isEmpty() || !deniedColumns.isEmpty(),
                "the property 'columns' needs a mask or a denied column, since the columns that it omits are allowed");
        checkArgument(
                definition.filterEnvironment() == null || definition.filter() != null,
                "the property 'filter_environment' needs a 'filter'");
        RuleExpression filter = definition.filter() == null
                ? null
                : createExpression(definition.filter(), definition.filterEnvironment());
        return filter == null && masks.isEmpty() && deniedColumns.isEmpty()
                ? null
                : new TableRestriction(
                        filter, Map.copyOf(masks), Set.copyOf(deniedColumns), Set.copyOf(requiredColumns));
    }

    private static RuleExpression createExpression(String sql, @Nullable Environment environment) {
        RuleExpression expression = new RuleExpression(sql, environment == null ? null : environment.user());
        try {
            expression.parseExpression();
        } catch (ParsingException e) {
            throw new IllegalArgumentException("invalid expression '%s': %s".formatted(sql, e.getMessage()), e);
        }
        return expression;
    }
}
