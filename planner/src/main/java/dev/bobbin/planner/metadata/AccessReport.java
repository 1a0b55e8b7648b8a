package dev.bobbin.planner.metadata;

import com.google.common.base.Splitter;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.planner.metadata.AccessRules.Access;
import dev.bobbin.spi.registry.Catalogs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the access rules with the tables and views that exist. A rule may precede its table, so only an operator can tell a misspelled name. */
public final class AccessReport {
    private static final Pattern NAME_LIST = Pattern.compile("\\(?(\\w+(\\|\\w+)*)\\)?");

    /**
     * @param ruleNumbers from 1; several if the first depends on unknown groups or on letter case
     * @param details the restrictions, or the error of a query
     */
    public record Entry(TableName name, String access, List<Integer> ruleNumbers, List<String> details) {}

    private record ObjectName(
            String catalog,
            @Nullable String schema,
            @Nullable String table) {}

    private final AccessRules rules;
    private final List<ObjectName> objects = new ArrayList<>();
    private final Map<TableName, RelationKind> kindsByName = new LinkedHashMap<>();

    public AccessReport(Catalogs catalogs, AccessRules rules) {
        this.rules = rules;
        Metadata metadata = new Metadata(catalogs, AccessRules.ALLOW_ALL, Session.of("operator", null, null, 0));
        catalogs.byName().forEach((catalog, source) -> {
            objects.add(new ObjectName(catalog, null, null));
            for (String schema : source.listSchemas()) {
                objects.add(new ObjectName(catalog, schema, null));
                new TreeMap<>(metadata.listRelations(catalog, schema)).forEach((table, kind) -> {
                    objects.add(new ObjectName(catalog, schema, table));
                    kindsByName.put(new TableName(catalog, schema, table), kind);
                });
            }
        });
    }

    /** @param analyzer throws if the user's query of a view or a restricted table fails */
    public List<Entry> listEntries(UserIdentity identity, Consumer<TableName> analyzer) {
        return kindsByName.keySet().stream()
                .map(name -> createEntry(identity, name, analyzer))
                .toList();
    }

    private Entry createEntry(UserIdentity identity, TableName name, Consumer<TableName> analyzer) {
        Access access = rules.getAccess(identity, name.catalog(), name.schema(), name.table());
        List<String> details = new ArrayList<>();
        if (access != Access.NONE) {
            try {
                rules.findRestriction(identity, name).ifPresent(restriction -> {
                    Stream.ofNullable(restriction.filter()).forEach(filter -> details.add("filter: " + filter.sql()));
                    new TreeMap<>(restriction.masks())
                            .forEach((column, mask) -> details.add("mask of %s: %s".formatted(column, mask.sql())));
                    new TreeSet<>(restriction.deniedColumns()).forEach(column -> details.add("denied: " + column));
                });
                if (!details.isEmpty() || kindsByName.get(name) == RelationKind.VIEW) {
                    analyzer.accept(name);
                }
            } catch (BobbinException e) {
                details.add("fails: " + e.getFailure().message());
            }
        }
        return new Entry(
                name, access.name().toLowerCase(Locale.ROOT), rules.listDecidingRuleNumbers(identity, name), details);
    }

    /** Describes each rule, for any user, that matches no object, or whose list of names such as {@code a|b} has a name that does not exist. */
    public List<String> listUnmatchedRules() {
        List<String> descriptions = new ArrayList<>();
        for (int number = 1; number <= rules.getRules().size(); number++) {
            AccessRule rule = rules.getRules().get(number - 1);
            List<ObjectName> matches = objects.stream()
                    .filter(object -> (rule.schema() == null || object.schema() != null)
                            && (rule.table() == null || object.table() != null)
                            && rule.mayApplyToObject(object.catalog(), object.schema(), object.table()))
                    .toList();
            List<String> missingNames = Stream.of(
                            listMissingNames(rule.catalog(), matches.stream().map(ObjectName::catalog)),
                            listMissingNames(rule.schema(), matches.stream().map(ObjectName::schema)),
                            listMissingNames(rule.table(), matches.stream().map(ObjectName::table)))
                    .flatMap(List::stream)
                    .toList();
            if (matches.isEmpty()) {
                descriptions.add("Rule %d matches nothing".formatted(number));
            } else if (!missingNames.isEmpty()) {
                descriptions.add(
                        "Rule %d matches nothing named %s".formatted(number, String.join(" or ", missingNames)));
            }
        }
        return descriptions;
    }

    private static List<String> listMissingNames(
            AccessRule.@Nullable NamePattern pattern, Stream<@Nullable String> matchedNames) {
        var list = NAME_LIST.matcher(pattern == null ? "" : pattern.exact().pattern());
        if (!list.matches()) {
            return List.of();
        }
        List<String> missingNames = new ArrayList<>(Splitter.on('|').splitToList(list.group(1)));
        matchedNames.distinct().forEach(matched -> missingNames.removeIf(name -> name.equalsIgnoreCase(matched)));
        return missingNames;
    }
}
