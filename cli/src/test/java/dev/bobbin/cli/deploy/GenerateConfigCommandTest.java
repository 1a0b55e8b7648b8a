package dev.bobbin.cli.deploy;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.cli.node.ConfigurationFiles;
import dev.bobbin.gateway.store.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerateConfigCommandTest {
    private static final String HOSTS = "a gateway,coordinator,spool\nb coordinator,spool\nc coordinator,worker\n";

    @TempDir
    private Path directory;

    @Test
    void severalGatewaysNeedASharedStore() {
        assertThatThrownBy(() -> openStore(HOSTS + "d gateway\n")).hasMessageContaining("gateway.store.url");
    }

    @Test
    void singleGatewayHasItsOwnStore() {
        assertThatCode(() -> openStore(HOSTS)).doesNotThrowAnyException();
    }

    private void openStore(String hosts) throws IOException {
        GenerateConfigCommand command = new GenerateConfigCommand();
        command.hostsFile = Files.writeString(directory.resolve("hosts.txt"), hosts);
        command.outputDirectory = directory;
        command.dataRoot = directory;
        var _ = command.call();
        Database.open(ConfigurationFiles.read(directory.resolve("a/gateway.properties")))
                .close();
    }
}
