package dev.bobbin.benchmark.promise.load;

import com.google.common.util.concurrent.Futures;
import dev.bobbin.benchmark.promise.history.Answer;
import dev.bobbin.benchmark.promise.history.Audit;
import dev.bobbin.benchmark.promise.history.ClientKind;
import dev.bobbin.benchmark.promise.history.ClientQuery;
import dev.bobbin.benchmark.promise.history.Observation;
import dev.bobbin.benchmark.promise.history.ReferenceAnswer;
import dev.bobbin.benchmark.promise.history.UndropAudit;
import dev.bobbin.benchmark.promise.history.UndropAudit.Undrop;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Writes each batch to a new table, drops that, and restores it, in some cases beside a purge. */
public final class DroppedBatches {
    /** Also the name of its bucket. */
    public static final String CATALOG = "lake";

    private static final String CREATION_NAME = "create_batch";
    private static final String CHANGE_NAME = "change_catalog";
    private static final String USER = "undropper";
    private static final long MAX_PURGE_DELAY_MILLIS = 1000;

    private final Clients clients;
    private final String schema = "batches_" + System.currentTimeMillis();
    private final Batches batches = new Batches();
    private final Queue<Undrop> undrops = new ConcurrentLinkedQueue<>();
    private final Queue<String> restoredTables = new ConcurrentLinkedQueue<>();

    DroppedBatches(Clients clients) {
        this.clients = clients;
    }

    static List<ReferenceAnswer> listReferences() {
        return Stream.of(
                        ReferenceAnswer.createForAllClients(CREATION_NAME, Answer.ofValue(Batches.ROW_COUNT)),
                        ReferenceAnswer.createForAllClients(CHANGE_NAME, new Answer.Builder().build()))
                .flatMap(List::stream)
                .toList();
    }

    void createSchema() throws SQLException {
        clients.executeStatement("CREATE SCHEMA %s.%s".formatted(CATALOG, schema));
    }

    /** An empty table is dropped under the same name first, and the undrop must not restore that one. Odd batches have no purge. */
    List<Observation> dropAndRestoreBatch(SplittableRandom random) throws InterruptedException {
        long batch = batches.takeBatch();
        String name = "t" + batch;
        String table = "%s.%s.%s".formatted(CATALOG, schema, name);
        List<Observation> observations = new ArrayList<>();
        observations.add(changeCatalog("CREATE TABLE %s (batch BIGINT, id BIGINT)".formatted(table)));
        observations.add(changeCatalog("DROP TABLE " + table));
        observations.add(clients.observeQuery(
                ClientKind.HTTP,
                Batches.createTableAs(CREATION_NAME, table, batch).withUser(USER)));
        Observation drop = changeCatalog("DROP TABLE " + table);
        observations.add(drop);

        // The duration of the drop scales the delay with the load, so that different steps of the purge and the undrop
        // meet.
        long purgeDelayMillis =
                random.nextLong(Math.min(drop.interval().getLengthMillis(), MAX_PURGE_DELAY_MILLIS) + 1);
        Future<Observation> purgeRun = batch % 2 == 1
                ? null
                : BackgroundThreads.start(() -> {
                    Thread.sleep(purgeDelayMillis);
                    return changeCatalog(formatCall("purge_garbage", name), "PURGE_INCOMPLETE");
                });
        Observation call =
                batches.recordOutcome(batch, changeCatalog(formatCall("undrop_table", name), "TABLE_NOT_FOUND"));
        observations.add(call);
        Observation purge = purgeRun == null ? null : Futures.getUnchecked(purgeRun);
        undrops.add(new Undrop(call, purge));
        if (purge != null) {
            observations.add(purge);
        }
        if (call.error() == null) {
            restoredTables.add(name);
            observations.add(clients.observeQuery(ClientKind.HTTP, Batches.createRead(table)));
        }
        return observations;
    }

    /** A purge of a restored table's name must leave all its rows, and a table that could not be restored must have left no data file. */
    List<Audit> auditUndrops(Path storeDirectory) throws SQLException {
        for (String name : restoredTables) {
            clients.executeStatement(formatCall("purge_garbage", name));
        }
        return List.of(
                new UndropAudit(List.copyOf(undrops)),
                batches.auditSchema("the restored tables", clients, CATALOG + "." + schema),
                batches.auditFiles(
                        "the files of the dropped tables",
                        List.of(storeDirectory
                                .resolve(CATALOG)
                                .resolve("warehouse")
                                .resolve(schema))));
    }

    private String formatCall(String procedure, String tableName) {
        return "CALL %s.system.%s('%s', '%s')".formatted(CATALOG, procedure, schema, tableName);
    }

    /** @param errorNames the errors for which {@link UndropAudit} requires evidence */
    private Observation changeCatalog(String sql, String... errorNames) throws InterruptedException {
        return clients.observeQuery(
                ClientKind.HTTP,
                ClientQuery.create(CHANGE_NAME, sql, Map.of()).withUser(USER).withAllowedErrors(Set.of(errorNames)));
    }
}
