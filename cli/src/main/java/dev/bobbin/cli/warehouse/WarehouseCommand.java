package dev.bobbin.cli.warehouse;

import picocli.CommandLine.Command;

@Command(
        name = "warehouse",
        description = "Prepare the storage of Iceberg catalogs.",
        subcommands = {CreateWarehouseCommand.class, ClaimWarehouseCommand.class})
public final class WarehouseCommand {}
