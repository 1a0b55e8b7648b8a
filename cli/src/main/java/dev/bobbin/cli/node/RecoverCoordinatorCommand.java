package dev.bobbin.cli.node;

import dev.bobbin.coordinator.log.LogDirectory;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "recover-coordinator",
        description =
                "Let a restarted coordinator vote although a peer is gone for good. Log entries that only that peer had are lost.")
public final class RecoverCoordinatorCommand implements Callable<Integer> {
    @Mixin
    PropertyOptions properties = new PropertyOptions();

    @Override
    public Integer call() throws IOException {
        LogDirectory.from(properties.load()).requestRecovery();
        System.out.println(
                "Recovery is requested. It takes effect in the running coordinator, or at its next start. A coordinator that needs no recovery, or that finds its log damaged at that start, discards the request.");
        return ExitCode.OK;
    }
}
