package dev.bobbin.coordinator.simulation;

import dev.bobbin.coordinator.api.NotLeaderException;
import dev.bobbin.coordinator.api.QueryState;
import dev.bobbin.coordinator.api.QueryStatus;
import dev.bobbin.coordinator.api.UnknownQueryException;
import dev.bobbin.coordinator.scheduler.leader.ClientRequests;
import dev.bobbin.coordinator.scheduler.leader.PageLocation;
import dev.bobbin.coordinator.state.Delivery;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.session.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** One query's client behind a gateway: it repeats each request on any coordinator until one answers. */
final class SimulatedClient {
    private static final long LONG_POLL_MILLIS = 1000;
    private static final long REQUEST_TIMEOUT_MILLIS = 2000;
    private static final long RETRY_MILLIS = 30;
    private static final long PAGE_RETRY_MILLIS = 500;

    final QuerySpec spec;
    final String user;
    final Session session;
    final long submissionMillis;
    final List<Long> pages = new ArrayList<>();
    QueryId queryId;
    QueryStatus status;
    Failure failure;
    boolean canceled;
    /** Whether the client has stopped polling, as a client that crashed does. */
    boolean stopped;

    boolean abandonsResult;
    long endMillis;
    Runnable endListener = () -> {};

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private SimulatedCoordinator target;
    private boolean done;

    SimulatedClient(SimulatedCluster cluster, QuerySpec spec, String sql, Session session, Long gatewayWaitMillis) {
        this.cluster = cluster;
        this.events = cluster.events;
        this.spec = spec;
        this.user = session.user();
        this.session = session;
        this.submissionMillis = events.getMillis();
        this.target = cluster.clientsStartAtLeader ? cluster.log.getLeader() : events.drawElement(cluster.coordinators);
        call(requests -> requests.register(sql, session, gatewayWaitMillis), registered -> {
            cluster.checker.onRegistrationAcknowledged(registered.queryId());
            queryId = registered.queryId();
            status = registered;
            poll();
        });
    }

    boolean isDone() {
        return done || stopped;
    }

    void cancel() {
        if (queryId != null) {
            canceled = true;
            call(
                    requests -> requests.cancel(queryId, Failure.of(StandardErrorCode.USER_CANCELED, "Canceled")),
                    cluster.checker::onStatus);
        }
    }

    private void poll() {
        call(requests -> requests.start(queryId, LONG_POLL_MILLIS), polled -> {
            cluster.checker.onStatus(polled);
            status = polled;
            if (polled.state() == QueryState.FINISHED && abandonsResult) {
                stopped = true;
            } else if (polled.state() == QueryState.FINISHED) {
                readPage(0);
            } else if (polled.state() == QueryState.FAILED) {
                finish(polled.failure());
            } else {
                poll();
            }
        });
    }

    private void readPage(int pageIndex) {
        if (pageIndex == status.result().pageCount()) {
            target.schedule(
                    0,
                    () -> target.coordinator.findRequests().ifPresent(requests -> {
                        var _ = requests.closeReader(queryId, Delivery.SUBMITTER_READER_ID, true);
                    }));
            finish(null);
            return;
        }
        call(requests -> requests.locatePage(queryId, pageIndex), location -> {
            PageLocation.InSpool spooled = (PageLocation.InSpool) location;
            OptionalLong content = cluster.readObject(target, spooled.object());
            if (content.isEmpty()) {
                events.schedule(PAGE_RETRY_MILLIS, () -> readPage(pageIndex));
                return;
            }
            long page = QuerySpec.listPages(cluster.morselContents.get(content.getAsLong()))
                    .get(spooled.partition());
            if (pageIndex == pages.size()) {
                pages.add(page);
            }
            InvariantChecker.check(
                    pages.get(pageIndex) == page, "P3: a page never changes", () -> queryId + " page " + pageIndex);
            readPage(events.drawChance(0.2) ? pageIndex : pageIndex + 1);
        });
    }

    private void finish(Failure endFailure) {
        done = true;
        failure = endFailure;
        endMillis = events.getMillis();
        endListener.run();
        if (spec.changesCatalog() && queryId != null) {
            cluster.catalog.onOutcomeReported(queryId, endFailure);
        } else if (endFailure == null && !spec.hasBehavior(QuerySpec.Behavior.NOT_DETERMINISTIC)) {
            InvariantChecker.check(pages.equals(spec.computeExpectedPages()), "P1: exact rows", queryId::toString);
        }
    }

    private <T> void call(Function<ClientRequests, CompletableFuture<T>> request, Consumer<T> onResponse) {
        if (isDone()) {
            return;
        }
        CompletableFuture<T> response = new CompletableFuture<>();
        SimulatedCoordinator asked = target;
        asked.schedule(cluster.drawNetworkDelay(), () -> {
            try {
                var _ = request.apply(asked.coordinator.getRequests()).whenComplete((value, thrown) -> {
                    var _ = thrown == null ? response.complete(value) : response.completeExceptionally(thrown);
                });
            } catch (NotLeaderException | BobbinException e) {
                response.completeExceptionally(e);
            }
        });
        events.schedule(
                asked.isAlive() ? REQUEST_TIMEOUT_MILLIS : 1,
                () -> response.completeExceptionally(new NotLeaderException(null)));
        // The continuation runs as its own event, so that a violation is not caught by the future.
        var _ = response.whenComplete((value, thrown) -> events.schedule(cluster.drawNetworkDelay(), () -> {
            switch (thrown) {
                case null -> onResponse.accept(value);
                case NotLeaderException _ -> {
                    target = events.drawElement(cluster.coordinators);
                    events.schedule(RETRY_MILLIS, () -> call(request, onResponse));
                }
                case CompletionException failed
                when failed.getCause() instanceof InjectedException -> call(request, onResponse);
                case UnknownQueryException _ -> {
                    cluster.checker.onUnknownQuery(queryId);
                    finish(Failure.of(StandardErrorCode.NOT_FOUND, "Expired"));
                }
                case BobbinException refusal -> finish(refusal.getFailure());
                default -> throw new CompletionException(thrown);
            }
        }));
    }
}
