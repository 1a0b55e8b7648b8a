package dev.bobbin.testing.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A files catalog has the location of an Iceberg catalog, in which a statement names its table's directory. */
class SharedRootTest {
    @TempDir
    Path root;

    @AutoClose
    StatementAssertions sql;

    private Path location;

    @BeforeEach
    void createCatalogs() throws IOException {
        location = root.resolve("lake");
        Files.writeString(Files.createDirectories(location.resolve("s/flat")).resolve("a.csv"), "id\n1\n");
        Files.writeString(
                Files.createDirectories(location.resolve("s/daily/day=1")).resolve("a.csv"), "id\n1\n");
        sql = StatementAssertions.create(Map.of(
                "catalog.lake.type",
                "iceberg-jdbc",
                "catalog.lake.uri",
                "jdbc:sqlite:" + root.resolve("catalog.db"),
                "catalog.lake.location",
                location.toString(),
                "catalog.files.type",
                "files",
                "catalog.files.location",
                location.toString()));
        sql.execute("CREATE SCHEMA s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flat/t", "flat/a/t", "daily/day=2", "daily/day=1/t"})
    void refusesALocationInsideATableOfAnotherCatalog(String path) {
        String properties = "WITH (location = '%s/s/%s')".formatted(location, path);

        sql.assertFails(
                "CREATE TABLE t %s AS SELECT 2 AS id".formatted(properties), "INVALID_TABLE_PROPERTY", "inside");
        sql.assertFails("CREATE SCHEMA other " + properties, "INVALID_TABLE_PROPERTY", "inside");

        sql.assertRows("SELECT id FROM files.s.flat UNION ALL SELECT id FROM files.s.daily", "VALUES BIGINT '1', 1");
    }

    @Test
    void acceptsLocationsBesideThoseTablesAndBesideALooseFile() throws IOException {
        Files.writeString(location.resolve("s/notes.txt"), "text");

        for (String path : new String[] {"a", "group/b", "group/c"}) {
            sql.execute("CREATE TABLE %s WITH (location = '%s/s/%s') AS SELECT 2 AS id"
                    .formatted(path.replace('/', '_'), location, path));
        }

        sql.assertRows("TABLE a UNION ALL TABLE group_b UNION ALL TABLE group_c", "VALUES 2, 2, 2");
    }
}
