package dev.bobbin.gateway.api;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.id.AttemptId;
import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.core.result.StoredPage;
import dev.bobbin.gateway.cluster.Cluster;
import dev.bobbin.gateway.routing.SettingsLoader;
import dev.bobbin.gateway.store.StoreUnavailableException;
import dev.bobbin.gateway.util.Deadline;
import dev.bobbin.http.HttpCall;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.HttpStatusException;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.ResponseBudget;
import dev.bobbin.http.Routes;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.ProtocolHeaders;
import dev.bobbin.http.protocol.SegmentOptions;
import dev.bobbin.http.protocol.StatementResponse;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SavedPartition;
import dev.bobbin.spool.client.SpoolClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves spooled segments. The leader checks a request's token and names the segment's replicas, and the gateway reads one. If it
 * cannot, the leader relays the bytes. Java clients never repeat a failed request for a segment, so a request is held while
 * the cluster cannot answer, and is then redirected to its own URL.
 */
public final class SegmentProxy implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentProxy.class);

    /** With the last calls, this is below the clients' socket timeout of 30 s. They follow at least 20 redirects. */
    private static final Duration HOLD_TIME = Duration.ofSeconds(15);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** After a failed read, as behind a firewall, the leader relays a cluster's segments for this long. */
    private static final Duration RELAY_TIME = Duration.ofSeconds(30);

    /** The heap that a direct read reserves. The leader relays a page that needs more, and so states its size first. */
    private static final int READ_BYTES = 3 * ResultEncoder.TARGET_PAGE_BYTES;

    private static final int MAX_CACHED_SIZE_COUNT = 1 << 17;
    private static final int ENTRY_OVERHEAD_SIZE_COUNT = 64;

    private record Location(String user, SavedPartition partition) {}

    private static final class PageTooLargeException extends RuntimeException {}

    private record SpoolConnection(RpcTransport transport, SpoolClient client) {}

    private final Configuration configuration;
    private final SettingsLoader settings;
    private final ResponseBudget budget;
    private final MeterRegistry registry;
    private final Map<String, SpoolConnection> connectionsByCluster = new ConcurrentHashMap<>();
    private final AsyncCache<AttemptId, long[]> pageSizesByObject = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_SIZE_COUNT)
            .<AttemptId, long[]>weigher((_, sizesBytes) -> sizesBytes.length + ENTRY_OVERHEAD_SIZE_COUNT)
            .buildAsync();
    private final Map<String, Deadline> relayDeadlinesByCluster = new ConcurrentHashMap<>();

    public SegmentProxy(Configuration configuration, SettingsLoader settings, MeterRegistry registry) {
        this.configuration = configuration;
        this.settings = settings;
        this.registry = registry;
        budget = new ResponseBudget(
                Runtime.getRuntime().maxMemory() / 10, Runtime.getRuntime().maxMemory() / 10);
    }

    public void addTo(Routes routes) {
        routes.add("GET", StatementResponse.SEGMENT_PATH, this::getSegment);
        routes.add(
                "GET",
                StatementResponse.SEGMENT_PATH + StatementResponse.ACKNOWLEDGEMENT_SUFFIX,
                this::acknowledgeSegment);
    }

    @Override
    public void close() {
        connectionsByCluster
                .values()
                .forEach(connection -> connection.transport().close());
    }

    private HttpReply getSegment(HttpCall call) throws InterruptedException {
        Deadline deadline = Deadline.after(HOLD_TIME);
        Optional<HttpReply> reply;
        try {
            Cluster cluster = getOwner(call);
            reply = cluster.getLeader().send(createRequest(call, CoordinatorPaths.SEGMENT_LOCATION_SUFFIX), deadline);
            if (reply.isPresent() && reply.get().status() == HttpStatus.OK_200) {
                reply = fetchSegment(call, cluster, reply.get().parseJson(Location.class), deadline);
            }
        } catch (StoreUnavailableException _) {
            Thread.sleep(deadline.getRemaining());
            reply = Optional.empty();
        }
        return reply.map(StatementProxy::relay)
                .orElseGet(() -> HttpReply.ofStatus(HttpStatus.TEMPORARY_REDIRECT_307)
                        .withHeader(HttpHeader.LOCATION.asString(), call.getPath() + getQueryString(call)));
    }

    private Optional<HttpReply> fetchSegment(HttpCall call, Cluster cluster, Location location, Deadline deadline)
            throws InterruptedException {
        ResponseBudget.Lease lease = call.openLease(budget, location.user());
        if (!lease.tryResize(READ_BYTES) && !lease.awaitRoom(deadline.getRemaining())) {
            return Optional.empty();
        }
        Optional<StoredPage> page = readPage(cluster.getId(), location.partition());
        registry.counter("bobbin.gateway.segments", "source", page.isPresent() ? "spool" : "leader")
                .increment();
        if (page.isPresent()) {
            return Optional.of(HttpReply.ofContent(
                    HttpStatus.OK_200,
                    HttpReply.BINARY_TYPE,
                    SegmentOptions.getEncoding(call).encodePage(page.get())));
        }
        OutgoingRequest request = createRequest(call, getQueryString(call)).withResponseAdmission(lease::tryResize);
        while (!deadline.hasPassed()) {
            Optional<HttpReply> reply = cluster.getLeader()
                    .send(request, deadline)
                    .filter(relayed -> relayed.status() != HttpStatus.ACCEPTED_202
                            && relayed.status() != OutgoingRequest.RESPONSE_REFUSED_STATUS);
            if (reply.isPresent()) {
                return reply;
            }
            lease.checkRequestedSize();
            Thread.sleep(RETRY_DELAY);
        }
        return Optional.empty();
    }

    private Optional<StoredPage> readPage(String clusterId, SavedPartition location) throws InterruptedException {
        Deadline relayDeadline = relayDeadlinesByCluster.get(clusterId);
        if (relayDeadline != null && !relayDeadline.hasPassed()) {
            return Optional.empty();
        }
        try {
            SpoolClient client = connectionsByCluster
                    .computeIfAbsent(clusterId, this::createConnection)
                    .client();
            if (isOversized(client, location)) {
                return Optional.empty();
            }
            return Optional.of(StoredPage.decode(
                    client.readPartition(location.object(), location.partition(), SegmentProxy::checkPageSize)
                            .get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)));
        } catch (ExecutionException | TimeoutException e) {
            if (Throwables.getRootCause(e) instanceof PageTooLargeException) {
                return Optional.empty();
            }
            LOG.info(
                    "The leader of cluster {} relays its segments for {} s: {}",
                    clusterId,
                    RELAY_TIME.toSeconds(),
                    e.toString());
            relayDeadlinesByCluster.put(clusterId, Deadline.after(RELAY_TIME));
            return Optional.empty();
        }
    }

    /** A block arrives whole, outside the heap and its budget, so its stored size must be known before it is read. */
    private boolean isOversized(SpoolClient client, SavedPartition location)
            throws InterruptedException, ExecutionException, TimeoutException {
        SavedObject object = location.object();
        return object.sizeBytes() > READ_BYTES
                && pageSizesByObject.get(
                                        object.attemptId(),
                                        (_, _) -> client.sumPartitionSizes(List.of(object), object.partitionCount()))
                                .get(READ_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)[location.partition()]
                        > READ_BYTES;
    }

    private static void checkPageSize(ByteBuffer block) {
        if (StoredPage.getJsonBytes(block) > READ_BYTES / 2) {
            throw new PageTooLargeException();
        }
    }

    /** A node accepts connections only from its own cluster. */
    private SpoolConnection createConnection(String clusterId) {
        Map<String, String> properties = new HashMap<>(configuration.properties());
        properties.put(NodeConfig.CLUSTER.name(), clusterId);
        RpcTransport transport = new RpcTransport(Configuration.of(properties), "spool-" + clusterId, 2);
        return new SpoolConnection(transport, new SpoolClient(transport));
    }

    /** Clients do not repeat an acknowledgement, and a lost one keeps the result unread, so it is held through a failover. */
    private HttpReply acknowledgeSegment(HttpCall call) throws InterruptedException {
        return getOwner(call)
                .getLeader()
                .send(createRequest(call, ""), Deadline.after(ACKNOWLEDGEMENT_TIMEOUT))
                .map(StatementProxy::relay)
                .orElseGet(() -> HttpReply.ofStatus(HttpStatus.OK_200));
    }

    private Cluster getOwner(HttpCall call) {
        return settings.findCluster(call.getQueryId().getClusterId())
                .orElseThrow(() -> new HttpStatusException(
                        HttpStatus.NOT_FOUND_404, "Query %s belongs to no cluster".formatted(call.getQueryId())));
    }

    private static String getQueryString(HttpCall call) {
        return SegmentOptions.appendParameters("", SegmentOptions.findInUrl(call));
    }

    private static OutgoingRequest createRequest(HttpCall call, String suffix) {
        return new OutgoingRequest(
                "GET",
                call.getPath() + suffix,
                HttpFields.build()
                        .add(
                                ProtocolHeaders.SEGMENT_TOKEN,
                                call.findHeader(ProtocolHeaders.SEGMENT_TOKEN).orElse("")),
                "");
    }
}
