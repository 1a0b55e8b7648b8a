package dev.bobbin.coordinator.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import dev.bobbin.control.WorkerInfo;
import dev.bobbin.coordinator.TestSupport;
import dev.bobbin.coordinator.scheduler.Connectivity;
import dev.bobbin.coordinator.state.ClusterState;
import dev.bobbin.coordinator.state.LogEntry;
import dev.bobbin.coordinator.state.LogRecord;
import dev.bobbin.coordinator.state.LogRecord.WorkerJoined;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.error.Failure;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.NodeAddress;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.rpc.membership.CoordinatorDiscovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/** Three initial members of a log, and further ones to add, with real sockets and directories. Each entry adds one name to the replicated set of workers. */
final class LogCluster implements AutoCloseable {
    static final int MEMBER_COUNT = 3;
    static final int MAX_NODE_COUNT = 64;

    final class Member implements LogListener {
        final int index;
        final RpcTransport transport;
        final CoordinatorDiscovery discovery;
        final RaftLog log;
        final DiskWatermark watermark;
        volatile long leadingTerm = -1;
        volatile long clockOffsetMillis;
        volatile int installedSnapshotCount;
        volatile Runnable beforeApply = () -> {};
        /** Completes when the scheduler thread answers. */
        volatile CompletableFuture<Boolean> schedulerResponse = CompletableFuture.completedFuture(true);

        private ClusterState state = new ClusterState();

        Member(int index, DiskWatermark watermark) throws IOException {
            this.watermark = watermark;
            this.index = index;
            Configuration configuration = createConfiguration(index);
            transport = new RpcTransport(configuration, "member" + index, 1);
            discovery = CoordinatorDiscovery.createForCoordinator(configuration, transport);
            log = new RaftLog(
                    configuration, transport, discovery, this, () -> System.currentTimeMillis() + clockOffsetMillis);
            transport.listen(
                    ports.get(index),
                    List.of(new Service<>(RaftMessage.PROTOCOL, this::serveUnlessIsolated), discovery.getService()));
            discovery.startSubscriptions();
        }

        private void serveUnlessIsolated(Incoming<RaftMessage> incoming) {
            beforeRequest.accept(incoming.message());
            if (isolatedIndexes.contains(index)
                    || isolatedIndexes.stream().anyMatch(isolated -> isCallFrom(isolated, incoming.message()))) {
                incoming.fail(Failure.from(new IOException("Injected partition")));
            } else {
                log.dispatchRequest(incoming);
            }
        }

        /** Returns the term of the proposal. */
        long proposeName(String name) {
            long term = leadingTerm;
            log.append(new LogEntry(
                    term, epochMillis, List.of(new WorkerJoined(new WorkerInfo(name, "rack", "host", 0, 1, 1, 1)))));
            return term;
        }

        synchronized Set<String> getNames() {
            return Set.copyOf(state.getWorkerIds());
        }

        synchronized boolean hasName(String name) {
            return state.getWorkerIds().contains(name);
        }

        @Override
        public void onElected(long term) {
            if (leadersByTerm.merge(term, index, (first, _) -> first) != index) {
                termsWithTwoLeaders.add(term);
            }
            leadingTerm = term;
        }

        @Override
        public void onDeposed() {
            leadingTerm = -1;
        }

        @Override
        public void onCommitted(LogEntry entry) {
            beforeApply.run();
            synchronized (this) {
                state.apply(entry);
            }
        }

        @Override
        public void onSnapshotInstalled(ClusterState.Snapshot snapshot) {
            beforeSnapshotLoad.run();
            synchronized (this) {
                state = new ClusterState(snapshot);
                installedSnapshotCount++;
            }
        }

        @Override
        public synchronized CompletableFuture<ClusterState.Snapshot> createSnapshot() {
            return CompletableFuture.completedFuture(state.createSnapshot());
        }

        @Override
        public CompletableFuture<Connectivity> getConnectivity() {
            return schedulerResponse.thenApply(_ -> new Connectivity(index, 0, 0, Connectivity.GatewayContact.NONE));
        }

        @Override
        public void onFatalError(Throwable cause) {
            fatalErrors.add(cause);
        }
    }

    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    final Set<Long> termsWithTwoLeaders = ConcurrentHashMap.newKeySet();

    /** These members answer no request of the log, and their own Raft calls fail. */
    final Set<Integer> isolatedIndexes = ConcurrentHashMap.newKeySet();
    /** The time of new entries, which becomes the ID of a new log. */
    long epochMillis = 1;

    volatile Runnable beforeSnapshotLoad = () -> {};
    volatile Consumer<RaftMessage> beforeRequest = _ -> {};

    private final Path root;
    private final Map<String, String> overrides;
    private final List<Integer> ports = new CopyOnWriteArrayList<>(TestSupport.findFreePorts(MEMBER_COUNT));
    private final Member[] members = new Member[MAX_NODE_COUNT];
    private final Map<Long, Integer> leadersByTerm = new ConcurrentHashMap<>();

    LogCluster(Path root, Map<String, String> overrides) {
        this.root = root;
        this.overrides = new HashMap<>(overrides);
    }

    /** Applies to the members that start from now on. */
    void setProperty(String key, String value) {
        overrides.put(key, value);
    }

    /** Applies to the members that start from now on. */
    void changePorts(int... indexes) {
        for (int index : indexes) {
            ports.set(index, TestSupport.findFreePorts(1).getFirst());
        }
    }

    NodeAddress getAddress(int index) {
        ports.addAll(TestSupport.findFreePorts(Math.max(0, index + 1 - ports.size())));
        return new NodeAddress("127.0.0.1", ports.get(index));
    }

    /** Every request of Ratis begins with the same header, whose first field is the caller's ID. */
    private boolean isCallFrom(int index, RaftMessage message) {
        if (!(message instanceof RaftMessage.Call call)) {
            return false;
        }
        try {
            CodedInputStream input = CodedInputStream.newInstance(call.request());
            var _ = input.readTag();
            String callerId = RaftRpcRequestProto.parseFrom(input.readBytes())
                    .getRequestorId()
                    .toStringUtf8();
            return List.of(
                            "member" + index,
                            Members.createAddedMember(getAddress(index)).id())
                    .contains(callerId);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Configuration createConfiguration(int index) {
        Map<String, String> properties = new HashMap<>(Map.of(
                "node.id",
                "coordinator" + index,
                "node.http-port",
                "1",
                "node.rpc-port",
                Integer.toString(getAddress(index).port()),
                "node.data-directory",
                getDirectory(index).toString(),
                "node.coordinators",
                TestSupport.formatAddresses(ports.subList(0, MEMBER_COUNT)),
                "coordinator.election-timeout",
                "300ms"));
        properties.putAll(overrides);
        return Configuration.of(properties);
    }

    Path getDirectory(int index) {
        return root.resolve("member" + index);
    }

    Member getMember(int index) {
        return members[index];
    }

    void start(int... indexes) throws IOException {
        for (int index : indexes) {
            start(index, new DiskWatermark(""));
        }
    }

    void start(int index, DiskWatermark watermark) throws IOException {
        members[index] = new Member(index, watermark);
        members[index].log.start(watermark);
    }

    /** Stops the members concurrently, since Ratis takes a second to close. */
    void stop(int... indexes) throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Void>> stops = new ArrayList<>();
            for (int index : indexes) {
                Member member = members[index];
                members[index] = null;
                if (member != null) {
                    stops.add(executor.submit(() -> {
                        member.discovery.close();
                        member.transport.close();
                        member.log.close();
                        return null;
                    }));
                }
            }
            stops.forEach(stop -> Futures.getUnchecked(stop));
        }
    }

    void wipe(int index) throws IOException {
        MoreFiles.deleteRecursively(getDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    Optional<Member> findLeader() {
        return Arrays.stream(members)
                .filter(Objects::nonNull)
                .filter(member -> member.leadingTerm >= 0)
                .max(Comparator.comparingLong(member -> member.leadingTerm));
    }

    /** Commits the name, proposing it again to each new leader, and returns the leader that committed it. */
    Member commitName(String name) {
        return commitEntry(name, leader -> leader.proposeName(name), leader -> leader.hasName(name));
    }

    /** Like {@link #commitName}, for {@code records} that may be applied twice. */
    Member commitRecords(String description, List<LogRecord> records, Predicate<ClusterState.Snapshot> isApplied) {
        return commitEntry(
                description,
                leader -> {
                    long term = leader.leadingTerm;
                    leader.log.append(new LogEntry(term, epochMillis, records));
                    return term;
                },
                leader -> isApplied.test(leader.createSnapshot().join()));
    }

    /** The log may drop an entry whose term ends, as a loaded machine causes within the election timeout of these members. */
    private Member commitEntry(String description, ToLongFunction<Member> proposer, Predicate<Member> isApplied) {
        while (true) {
            List<Member> leaders = new ArrayList<>();
            TestSupport.waitUntil(
                    "a member leads", () -> findLeader().map(leaders::add).isPresent());
            Member leader = leaders.getFirst();
            long term = proposer.applyAsLong(leader);
            TestSupport.waitUntil(
                    description + " is committed or the term ends",
                    () -> isApplied.test(leader) || leader.leadingTerm != term || term < 0);
            if (isApplied.test(leader)) {
                return leader;
            }
        }
    }

    @Override
    public void close() throws IOException {
        stop(IntStream.range(0, MAX_NODE_COUNT).toArray());
    }
}
