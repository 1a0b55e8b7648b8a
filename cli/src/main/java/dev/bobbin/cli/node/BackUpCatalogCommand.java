package dev.bobbin.cli.node;

import dev.bobbin.cli.support.CommandException;
import dev.bobbin.connectors.iceberg.backup.CatalogBackup;
import dev.bobbin.connectors.iceberg.config.IcebergConnector;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "back-up-catalog",
        description = "Copy a catalog of type iceberg or iceberg-jdbc with its tables' files, while it is in use.")
public final class BackUpCatalogCommand implements Callable<Integer> {
    @Mixin
    PropertyOptions properties = new PropertyOptions();

    @Parameters(index = "0", paramLabel = "CATALOG", description = "The catalog's name.")
    String catalog = "";

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The backup, which must not exist yet.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        CatalogBackup.Summary summary;
        try {
            summary = IcebergConnector.createBackup(properties.load(), catalog)
                    .copyTo(directory.toAbsolutePath().normalize());
        } catch (FileAlreadyExistsException e) {
            throw new CommandException(e.getFile() + " already exists");
        }
        System.out.printf(
                "Copied %d tables and views with %d files to %s. Files outside the catalog's location: %d%n",
                summary.relationCount(), summary.fileCount(), directory, summary.externalFileCount());
        if (!summary.problems().isEmpty()) {
            throw new CommandException("The catalog is damaged, and so is the backup of these tables:\n"
                    + String.join("\n", summary.problems()));
        }
        return ExitCode.OK;
    }
}
