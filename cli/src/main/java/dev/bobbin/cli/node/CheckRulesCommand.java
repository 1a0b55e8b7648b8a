package dev.bobbin.cli.node;

import com.google.common.base.Joiner;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.TextTable;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.SecurityConfig;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.session.UserIdentity;
import dev.bobbin.directory.UserDirectory;
import dev.bobbin.planner.Planner;
import dev.bobbin.planner.metadata.AccessReport;
import dev.bobbin.planner.metadata.AccessRules;
import dev.bobbin.planner.metadata.FunctionPath;
import dev.bobbin.planner.metadata.TableName;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.registry.Catalogs;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "check-rules",
        description = "List the access rules that match nothing, and show what a user may read and write.")
public final class CheckRulesCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    PropertyOptions properties = new PropertyOptions();

    @Option(names = "--user", paramLabel = "USER", description = "Show this user's access to each table and view.")
    @Nullable
    String user;

    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "A group from the user's token. Those of the group file and LDAP are added.")
    List<String> groups = new ArrayList<>();

    @Override
    public Integer call() {
        Configuration configuration = properties.load();
        if (configuration.find(SecurityConfig.ACCESS_RULES_FILE).isEmpty()) {
            throw new CommandException("%s is not set, so every user can read and change every table"
                    .formatted(SecurityConfig.ACCESS_RULES_FILE.name()));
        }
        AccessRules rules = AccessRules.watch(configuration).get();
        Catalogs catalogs = CatalogLoader.load(configuration);
        AccessReport report = new AccessReport(catalogs, rules);
        PrintWriter output = spec.commandLine().getOut();
        if (user != null) {
            UserIdentity identity = new UserDirectory(configuration).addGroups(new UserIdentity(user, groups));
            output.printf("User %s has the groups %s.%n", user, identity.getKnownGroups());
            output.print(
                    formatAccess(report, identity, new Planner(catalogs, () -> rules, FunctionPath.of(configuration))));
        }
        List<String> unmatchedRules = report.listUnmatchedRules();
        output.println(
                unmatchedRules.isEmpty()
                        ? "Each rule matches an existing catalog, schema or table."
                        : String.join("\n", unmatchedRules));
        output.flush();
        return unmatchedRules.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static String formatAccess(AccessReport report, UserIdentity identity, Planner planner) {
        Session session = Session.of(identity.user(), null, null, System.currentTimeMillis())
                .withGroups(identity.groups());
        return TextTable.format(
                List.of("Table", "Access", "Rule", "Restrictions"),
                report
                        .listEntries(
                                identity,
                                name -> planner.plan(
                                        "EXPLAIN (TYPE VALIDATE) SELECT * FROM " + quoteName(name), session))
                        .stream()
                        .map(entry -> List.of(
                                entry.name().toString(),
                                entry.access(),
                                Joiner.on(", ").join(entry.ruleNumbers()),
                                String.join("\n", entry.details())))
                        .toList());
    }

    private static String quoteName(TableName name) {
        return Stream.of(name.catalog(), name.schema(), name.table())
                .map(part -> '"' + part.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining("."));
    }
}
