package dev.bobbin.gateway.cluster;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.core.io.ChecksummedFile;
import dev.bobbin.gateway.util.PeriodicTask;
import dev.bobbin.http.HttpReply;
import dev.bobbin.http.InternalHttpClient;
import dev.bobbin.http.Json;
import dev.bobbin.http.OutgoingRequest;
import dev.bobbin.http.protocol.CoordinatorPaths;
import dev.bobbin.http.protocol.MemberListing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Follows the changes of a cluster's coordinators, and stores their addresses for a restart with an outdated definition. */
final class CoordinatorTracker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorTracker.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    /** @param defined the addresses in the cluster's definition. Other ones there override {@code current}. */
    record Addresses(List<URI> defined, long logId, long logIndex, List<URI> current) {}

    private final String clusterId;
    private final InternalHttpClient client;
    private final LeaderClient leader;
    private final ChecksummedFile file;
    private final PeriodicTask poller;
    private volatile Addresses addresses;

    @GuardedBy("this")
    private @Nullable Addresses storedAddresses;

    CoordinatorTracker(
            ClusterDefinition definition, Path dataDirectory, InternalHttpClient client, LeaderClient leader) {
        this.client = client;
        this.leader = leader;
        clusterId = definition.id();
        file = new ChecksummedFile(dataDirectory.resolve(ClusterRegistry.ADDRESS_DIRECTORY_NAME, clusterId));
        List<URI> defined = definition.coordinators();
        addresses = readAddresses()
                .filter(stored -> stored.defined().equals(defined))
                .orElseGet(() -> new Addresses(defined, 0, -1, defined));
        leader.setCoordinators(addresses.current());
        poller = new PeriodicTask("track-coordinators-" + clusterId, POLL_INTERVAL, this::pollCoordinators).start();
    }

    List<URI> getCoordinators() {
        return addresses.current();
    }

    /** Returns whether {@code uris} are the addresses with which this tracker began, or those to which they have led. */
    boolean followsAddresses(List<URI> uris) {
        return uris.equals(addresses.defined()) || uris.equals(addresses.current());
    }

    /** Deletes the stored addresses, which would otherwise apply to a new cluster with the same definition. */
    synchronized void deleteAddresses() {
        try {
            Files.deleteIfExists(file.path());
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", file.path(), e.toString());
        }
    }

    /** Asks every coordinator, since the leader may be one that this gateway does not know yet. */
    void pollCoordinators() throws InterruptedException {
        Map<URI, CompletableFuture<HttpReply>> replies = Maps.toMap(
                addresses.current(),
                uri -> client.send(uri, OutgoingRequest.of("GET", CoordinatorPaths.COORDINATORS), REQUEST_TIMEOUT));
        for (Map.Entry<URI, CompletableFuture<HttpReply>> entry : replies.entrySet()) {
            try {
                HttpReply reply = entry.getValue().get();
                if (reply.status() == HttpStatus.OK_200) {
                    applyListing(entry.getKey().getScheme(), reply.parseJson(MemberListing.class));
                }
            } catch (ExecutionException | JacksonException e) {
                LOG.debug("Cannot list the coordinators at {}", entry.getKey(), e);
            }
        }
    }

    @Override
    public void close() {
        poller.stop();
    }

    private synchronized void applyListing(String scheme, MemberListing listing) {
        Addresses previous = addresses;
        boolean outdated = listing.logId() == previous.logId()
                ? listing.logIndex() < previous.logIndex()
                : listing.logId() < previous.logId();
        boolean usesDefinition = listing.logIndex() < 0 && previous.current().equals(previous.defined());
        if (!clusterId.equals(listing.clusterId()) || outdated) {
            return;
        }
        if (usesDefinition) {
            addresses = new Addresses(previous.defined(), listing.logId(), listing.logIndex(), previous.defined());
            return;
        }
        Set<URI> uris = new TreeSet<>();
        for (MemberListing.Entry coordinator : listing.coordinators()) {
            // Any of the previous addresses may be that of a member whose address the listing lacks.
            uris.addAll(
                    coordinator.httpAddress() == null
                            ? previous.current()
                            : List.of(URI.create(scheme + "://" + coordinator.httpAddress())));
        }
        Addresses next = new Addresses(previous.defined(), listing.logId(), listing.logIndex(), List.copyOf(uris));
        if (!next.equals(previous)) {
            LOG.info("The coordinators of cluster {} are now {}", clusterId, uris);
            leader.setCoordinators(next.current());
            addresses = next;
        }
        if (!next.equals(storedAddresses)) {
            writeAddresses(next);
            storedAddresses = next;
        }
    }

    private Optional<Addresses> readAddresses() {
        try {
            return file.read().map(json -> Json.MAPPER.readValue(json, Addresses.class));
        } catch (IOException | JacksonException e) {
            LOG.warn("Ignoring the unreadable file {}: {}", file.path(), e.toString());
            return Optional.empty();
        }
    }

    private void writeAddresses(Addresses written) {
        try {
            MoreFiles.createParentDirectories(file.path());
            file.write(Json.MAPPER.writeValueAsString(written));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file.path(), e);
        }
    }
}
