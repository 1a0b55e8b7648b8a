package dev.bobbin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.bobbin.cli.admin.AdminCommand;
import dev.bobbin.cli.admin.GenerateKeysCommand;
import dev.bobbin.cli.admin.HashPasswordCommand;
import dev.bobbin.cli.demo.DemoCommand;
import dev.bobbin.cli.deploy.GenerateConfigCommand;
import dev.bobbin.cli.local.DownCommand;
import dev.bobbin.cli.local.GatewaySupervisor;
import dev.bobbin.cli.local.RestartCommand;
import dev.bobbin.cli.local.StatusCommand;
import dev.bobbin.cli.local.UpCommand;
import dev.bobbin.cli.node.BackUpCatalogCommand;
import dev.bobbin.cli.node.CheckRulesCommand;
import dev.bobbin.cli.node.ConfigurationReferenceCommand;
import dev.bobbin.cli.node.NodeCommand;
import dev.bobbin.cli.node.RecoverCoordinatorCommand;
import dev.bobbin.cli.sql.SqlCommand;
import dev.bobbin.cli.support.CommandLines;
import dev.bobbin.cli.warehouse.WarehouseCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/bobbin}.  */
@Command(
        name = "bobbin",
        description = "A distributed SQL engine whose queries survive machine failures.",
        subcommands = {
            DemoCommand.class,
            UpCommand.class,
            StatusCommand.class,
            RestartCommand.class,
            DownCommand.class,
            SqlCommand.class,
            AdminCommand.class,
            GenerateKeysCommand.class,
            HashPasswordCommand.class,
            CheckRulesCommand.class,
            NodeCommand.class,
            GenerateConfigCommand.class,
            ConfigurationReferenceCommand.class,
            RecoverCoordinatorCommand.class,
            WarehouseCommand.class,
            BackUpCatalogCommand.class,
            GatewaySupervisor.class
        })
public final class Main {
    @Option(names = "--version", versionHelp = true, description = "Print the version.")
    boolean version;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        CommandLine commandLine = CommandLines.create(new Main());
        commandLine.getCommandSpec().versionProvider(() -> new String[] {
            "Bobbin "
                    + Resources.toString(Resources.getResource(Main.class, "version.txt"), UTF_8)
                            .strip()
        });
        return commandLine;
    }
}
