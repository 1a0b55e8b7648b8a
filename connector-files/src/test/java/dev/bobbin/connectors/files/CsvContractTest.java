package dev.bobbin.connectors.files;

import dev.bobbin.testkit.ConnectorContract;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

class CsvContractTest extends ConnectorContract {
    @Override
    protected Fixture createFixture(Path directory) throws IOException {
        for (int day = 1; day <= 3; day++) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("s/t/day=" + day)).resolve("a.csv"),
                    "id,name\n1,a\n2,b\n");
        }
        return new Fixture(() -> Scans.createFilesCatalog(directory), "s", "t");
    }
}
