package dev.bobbin.benchmark.promise.deployment;

import dev.bobbin.benchmark.promise.history.FaultKind;
import dev.bobbin.benchmark.promise.history.FaultKind.Action;
import dev.bobbin.benchmark.promise.load.DurationConverter;
import dev.bobbin.benchmark.promise.load.LoadOptions;
import dev.bobbin.cli.node.Role;
import dev.bobbin.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe the faults of a local deployment. */
public final class FaultOptions {
    @Option(
            names = "--faults",
            split = ",",
            arity = "0..1",
            paramLabel = "KIND",
            description =
                    "Of ${COMPLETION-CANDIDATES} (default: all but fill_*, stall_*, partition_*, *_commit, fail_object_store, lose_cluster and rolling_restart; without a value: none).")
    @Nullable
    List<FaultKind> kinds;

    @Option(
            names = "--fault-count",
            paramLabel = "N",
            description = "End after N faults instead of after the duration.")
    @Nullable
    Integer faultCount;

    @Option(
            names = "--outage",
            paramLabel = "TIME",
            converter = DurationConverter.class,
            description = "How long a node stays down or paused (default: random, up to 6s).")
    @Nullable
    Duration outage;

    @Option(
            names = "--overlap",
            description =
                    "Inject the faults of each role independently, so that they overlap. Omits those of several roles.")
    boolean overlap;

    @Option(
            names = "--haproxy",
            paramLabel = "FILE",
            description = "Put two gateways on PostgreSQL behind HAProxy with this configuration, and kill them too.")
    @Nullable
    Path haproxyConfiguration;

    @Option(
            names = "--max-live-queries",
            paramLabel = "N",
            description = "Limit each user to N live queries, so that the others wait in the gateways' store.")
    @Nullable
    Integer maxLiveQueryCount;

    @Option(
            names = "--spool-disk",
            paramLabel = "SIZE",
            description = "Give each spool node a file system of this size, to be filled.")
    @Nullable
    String spoolDiskSize;

    @Option(
            names = "--soak",
            description =
                    "Sample the resources and check that they stay flat. Faults are rarer, and the first node of each role is only paused. Implies --spanning-query.")
    boolean soak;

    @Option(names = "--spanning-query", description = "Run one query from before the first fault until after the last.")
    boolean spanningQuery;

    @Option(
            names = "--damage-files",
            description =
                    "Damage spill files and the files of the extreme user's tables. --extreme-clients implies it.")
    boolean damageFiles;

    public boolean damagesFiles(LoadOptions load) {
        return damageFiles || load.hasExtremeClients();
    }

    public boolean hasProxy() {
        return haproxyConfiguration != null;
    }

    boolean hasPartitions() {
        return listKinds().stream().anyMatch(kind -> kind.getAction().isPartition());
    }

    public boolean isSoak() {
        return soak;
    }

    public boolean hasSpanningQuery() {
        return soak || spanningQuery;
    }

    /** Returns whether the default kinds that corrupt replicas follow all other faults, instead of being among them. */
    public boolean defersSpoolDamage() {
        return kinds == null && hasSpanningQuery();
    }

    public void validate(LoadOptions load) throws IOException {
        if (hasPartitions()) {
            if (overlap) {
                throw new CommandException("--faults partition_* cannot be combined with --overlap");
            }
            PacketFilter.requireIsolatedNetwork();
        }
        for (FaultKind kind : listKinds()) {
            if (needsProxy(kind) && haproxyConfiguration == null) {
                throw new CommandException("--faults " + kind + " needs --haproxy");
            }
            if (needsWriters(kind) && !load.hasWriters() && !load.needsObjectStore()) {
                throw new CommandException("--faults " + kind + " needs --writers");
            }
            if (kind == FaultKind.FAIL_OBJECT_STORE && !load.needsObjectStore()) {
                throw new CommandException("--faults " + kind + " needs --export-clients or --undrop-clients");
            }
            if (kind.getAction() == Action.FILL_DISK && spoolDiskSize == null) {
                throw new CommandException("--faults " + kind + " needs --spool-disk");
            }
        }
    }

    /** Returns the fault kinds of each schedule. The schedules run concurrently. */
    public List<List<FaultKind>> groupKinds() {
        List<FaultKind> selected = listKinds();
        Stream<List<FaultKind>> groups = overlap
                ? Stream.concat(
                        Stream.of(Role.values())
                                .map(role -> selected.stream()
                                        .filter(kind -> findRole(kind).equals(Optional.of(role)))
                                        .toList()),
                        Stream.of(selected.stream()
                                .filter(FaultKind.FAIL_OBJECT_STORE::equals)
                                .toList()))
                : Stream.of(selected);
        return groups.filter(group -> !group.isEmpty()).toList();
    }

    private List<FaultKind> listKinds() {
        return kinds != null
                ? kinds
                : Stream.of(FaultKind.values()).filter(this::isDefault).toList();
    }

    /** Clients survive the kill of a gateway only behind HAProxy, and a query survives only two losses of both replicas. */
    private boolean isDefault(FaultKind kind) {
        return !(kind.killsGateway() && haproxyConfiguration == null)
                && !(kind.endangersReplicas() && hasSpanningQuery())
                && !needsWriters(kind)
                && kind.getAction() != Action.FILL_DISK
                && kind.getAction() != Action.STALL_DISK
                && !kind.getAction().isPartition()
                && kind != FaultKind.FILL_SPOOL
                && kind != FaultKind.FAIL_OBJECT_STORE
                && kind != FaultKind.LOSE_CLUSTER
                && kind != FaultKind.ROLLING_RESTART;
    }

    private static boolean needsWriters(FaultKind kind) {
        return kind.name().endsWith("_COMMIT");
    }

    private static boolean needsProxy(FaultKind kind) {
        return kind.getTarget() == FaultKind.Target.ALL_GATEWAYS;
    }

    private static Optional<Role> findRole(FaultKind kind) {
        return switch (kind.getTarget()) {
            case WORKER -> Optional.of(Role.WORKER);
            case SPOOL, TWO_SPOOLS, ALL_SPOOLS -> Optional.of(Role.SPOOL);
            case LEADER,
                    LEADER_BEFORE_COMMIT,
                    LEADER_DURING_COMMIT,
                    LEADER_AFTER_COMMIT,
                    STANDBY,
                    QUORUM,
                    ALL_COORDINATORS -> Optional.of(Role.COORDINATOR);
            case GATEWAY, ALL_GATEWAYS -> Optional.of(Role.GATEWAY);
            case RACK, ALL_NODES, OBJECT_STORE -> Optional.empty();
        };
    }
}
