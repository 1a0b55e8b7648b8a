package dev.bobbin.benchmark.promise.load;

import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.Audit;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.load.ProtocolClient.Behavior;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Exports each batch as a new table of Parquet files. */
public final class ExportTables {
    /** Also the name of its bucket. */
    public static final String CATALOG = "exports";

    private static final String QUERY_NAME = "export";
    /** The commits of a user can explain that user's conflicts. */
    private static final String USER = "exporter";

    private final Clients clients;
    private final String schema = "batches_" + System.currentTimeMillis();
    private final Batches batches = new Batches();

    ExportTables(Clients clients) {
        this.clients = clients;
    }

    static List<ReferenceAnswer> listReferences() {
        return ReferenceAnswer.createForAllClients(QUERY_NAME, Answer.ofValue(Batches.ROW_COUNT));
    }

    void createSchema() throws SQLException {
        clients.executeStatement("CREATE SCHEMA %s.%s".formatted(CATALOG, schema));
    }

    /** Returns the export and, if that succeeded, a read of its table. */
    List<Observation> exportBatch(ClientKind kind, Behavior behavior) throws InterruptedException {
        long batch = batches.takeBatch();
        String table = "%s.%s.t%d".formatted(CATALOG, schema, batch);
        ClientQuery query = Batches.createTableAs(QUERY_NAME, table, batch);
        Observation export = batches.recordOutcome(batch, clients.observeQuery(kind, query.withUser(USER), behavior));
        return export.error() == null
                ? List.of(export, clients.observeQuery(kind, Batches.createRead(table)))
                : List.of(export);
    }

    /** Reads the exports through Bobbin, as a program that waits for {@code _SUCCESS}, and with all staged files. */
    List<Audit> auditExports(Path storeDirectory) throws IOException, SQLException {
        Path directory = storeDirectory.resolve(CATALOG).resolve(schema);
        try (Stream<Path> markers = Files.find(directory, 2, (path, _) -> path.endsWith("_SUCCESS"))) {
            return List.of(
                    batches.auditSchema("the exports", clients, CATALOG + "." + schema),
                    batches.auditFiles(
                            "the exports with _SUCCESS",
                            markers.map(marker -> Objects.requireNonNull(marker.getParent()))
                                    .toList()),
                    batches.auditFiles("the files of the exports", List.of(directory)));
        }
    }
}
