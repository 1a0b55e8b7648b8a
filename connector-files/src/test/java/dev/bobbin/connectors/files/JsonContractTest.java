package dev.bobbin.connectors.files;

import dev.bobbin.testkit.ConnectorContract;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

class JsonContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) throws IOException {
        for (int day = 1; day <= 3; day++) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("s/t/day=" + day)).resolve("a.jsonl"),
                    "{\"id\": 1}\n{\"id\": 2}\n");
        }
        return new Fixture(() -> Scans.createFilesCatalog(directory), "s", "t");
    }
}
