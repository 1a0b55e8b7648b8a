package dev.bobbin.testing.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testing.process.ChildProcess;
import dev.bobbin.testing.process.SlowLink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = ChildProcess.PYTHON_PROPERTY, matches = ".+")
class TruncatedResponseIT {
    /** A relay closes the connection in a page's body, as a killed gateway does. A repeated request would succeed. */
    @Test
    @ExpectedFailure("gateway-kill-truncates-response")
    void pythonClientSurvivesATruncatedPageWithoutHaproxy(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                SlowLink link = new SlowLink(
                        deployment.startReadyGateway("gateway").server().getPort());
                ChildProcess python = ChildProcess.startPython(
                        directory, "count_rows.py", Integer.toString(link.getPort()), "pages 3 40000")) {
            link.stallResponses(1);
            link.cutConnections();

            assertThat(python.awaitExit(0).strip()).isEqualTo("120000");
        }
    }

    /** A relay closes the first three connections without a response, as three gateways do that are killed in turn. */
    @Test
    @ExpectedFailure("gateway-kill-fails-jdbc-post")
    void pythonClientSurvivesThreeKillsDuringOneRequestWithoutHaproxy(@TempDir Path directory)
            throws IOException, InterruptedException {
        try (ScriptedDeployment deployment = new ScriptedDeployment(directory, 1, Map.of());
                SlowLink link = new SlowLink(
                        deployment.startReadyGateway("gateway").server().getPort())) {
            link.dropConnections(3);
            try (ChildProcess python =
                    ChildProcess.startPython(directory, "count_rows.py", Integer.toString(link.getPort()), "pages 1")) {
                assertThat(python.awaitExit(0).strip()).isEqualTo("100");
            }
        }
    }
}
