package dev.bobbin.benchmark.promise.history;

import java.util.Locale;

/** What is done to the processes or files of a deployment, and to which nodes. */
public enum FaultKind {
    KILL_WORKER(Action.KILL, Target.WORKER),
    PAUSE_WORKER(Action.PAUSE, Target.WORKER),
    WIPE_WORKER(Action.WIPE, Target.WORKER),
    RESTART_WORKER(Action.RESTART, Target.WORKER),
    KILL_SPOOL(Action.KILL, Target.SPOOL),
    PAUSE_SPOOL(Action.PAUSE, Target.SPOOL),
    WIPE_SPOOL(Action.WIPE, Target.SPOOL),
    RESTART_SPOOL(Action.RESTART, Target.SPOOL),
    REVERT_SPOOL(Action.REVERT, Target.SPOOL),
    CORRUPT_SPOOL(Action.CORRUPT, Target.SPOOL),
    DAMAGE_SPOOL(Action.DAMAGE, Target.SPOOL),
    KILL_TWO_SPOOLS(Action.KILL, Target.TWO_SPOOLS),
    PAUSE_TWO_SPOOLS(Action.PAUSE, Target.TWO_SPOOLS),
    WIPE_ALL_SPOOLS(Action.WIPE, Target.ALL_SPOOLS),
    FILL_SPOOL(Action.FILL_WITH_RESULTS, Target.ALL_SPOOLS),
    FILL_DISK(Action.FILL_DISK, Target.SPOOL),
    FILL_ALL_DISKS(Action.FILL_DISK, Target.ALL_SPOOLS),
    KILL_LEADER(Action.KILL, Target.LEADER),
    PAUSE_LEADER(Action.PAUSE, Target.LEADER),
    WIPE_LEADER(Action.WIPE, Target.LEADER),
    RESTART_LEADER(Action.RESTART, Target.LEADER),
    REVERT_LEADER(Action.REVERT, Target.LEADER),
    DAMAGE_LEADER(Action.DAMAGE, Target.LEADER),
    KILL_BEFORE_COMMIT(Action.KILL, Target.LEADER_BEFORE_COMMIT),
    KILL_DURING_COMMIT(Action.KILL, Target.LEADER_DURING_COMMIT),
    KILL_AFTER_COMMIT(Action.KILL, Target.LEADER_AFTER_COMMIT),
    PAUSE_BEFORE_COMMIT(Action.PAUSE, Target.LEADER_BEFORE_COMMIT),
    PAUSE_DURING_COMMIT(Action.PAUSE, Target.LEADER_DURING_COMMIT),
    PAUSE_AFTER_COMMIT(Action.PAUSE, Target.LEADER_AFTER_COMMIT),
    KILL_STANDBY(Action.KILL, Target.STANDBY),
    PAUSE_STANDBY(Action.PAUSE, Target.STANDBY),
    WIPE_STANDBY(Action.WIPE, Target.STANDBY),
    DAMAGE_STANDBY(Action.DAMAGE, Target.STANDBY),
    KILL_QUORUM(Action.KILL, Target.QUORUM),
    KILL_ALL_COORDINATORS(Action.KILL, Target.ALL_COORDINATORS),
    LOSE_CLUSTER(Action.DECLARE_LOST, Target.ALL_COORDINATORS),
    KILL_RACK(Action.KILL, Target.RACK),
    PAUSE_RACK(Action.PAUSE, Target.RACK),
    LOSE_RACK(Action.LOSE, Target.RACK),
    LOSE_RACK_SILENTLY(Action.LOSE_SILENTLY, Target.RACK),
    KILL_GATEWAY(Action.KILL, Target.GATEWAY),
    PAUSE_GATEWAY(Action.PAUSE, Target.GATEWAY),
    WIPE_GATEWAY(Action.WIPE, Target.GATEWAY),
    DAMAGE_GATEWAY(Action.DAMAGE, Target.GATEWAY),
    RESTART_GATEWAY(Action.RESTART, Target.GATEWAY),
    KILL_GATEWAYS_IN_RESPONSE(Action.KILL_IN_RESPONSE, Target.ALL_GATEWAYS),
    KILL_GATEWAYS_WITHOUT_STORE(Action.KILL_WITHOUT_STORE, Target.ALL_GATEWAYS),
    ROLLING_RESTART(Action.RESTART, Target.ALL_NODES),
    STALL_LEADER_DISK(Action.STALL_DISK, Target.LEADER),
    STALL_SPOOL_DISK(Action.STALL_DISK, Target.SPOOL),
    PARTITION_LEADER_TO_SPOOL(Action.PARTITION_TO_SPOOL, Target.LEADER),
    PARTITION_WORKER_TO_SPOOL(Action.PARTITION_TO_SPOOL, Target.WORKER),
    PARTITION_LEADER_TO_STANDBYS(Action.PARTITION_TO_COORDINATORS, Target.LEADER),
    PARTITION_TO_LEADER(Action.PARTITION_INBOUND, Target.LEADER),
    PARTITION_TO_SPOOL_NODE(Action.PARTITION_INBOUND, Target.SPOOL),
    FAIL_OBJECT_STORE(Action.FAIL_REQUESTS, Target.OBJECT_STORE);

    /** A node that is killed starts again after the outage. */
    public enum Action {
        KILL,
        PAUSE,
        /** Kills, and starts with an empty data directory. */
        WIPE,
        /** Restarts gracefully, one node after another. */
        RESTART,
        /** Kills, and starts with the data directory as it was one outage earlier. */
        REVERT,
        /** Inverts bytes in every segment file. */
        CORRUPT,
        /** Kills, flips a bit in one file or truncates it, and starts. */
        DAMAGE,
        /** Kills, and starts with an empty data directory only after the replicas have returned to two. */
        LOSE,
        /** Like {@link #LOSE}, but the connections stay open. */
        LOSE_SILENTLY,
        /** Kills, and has the gateways move the reads of the cluster during the outage. */
        DECLARE_LOST,
        /** Fills the spool with results, to 95% or until one is refused. */
        FILL_WITH_RESULTS,
        /** Fills the file system until ENOSPC. */
        FILL_DISK,
        /** Kills one gateway after another, each while it has sent only a part of a page. */
        KILL_IN_RESPONSE,
        /** Like {@link #KILL_IN_RESPONSE}, while PostgreSQL is down. */
        KILL_WITHOUT_STORE,
        /** Blocks every sync. */
        STALL_DISK,
        /** Drops the packets of the connections that the node opens to spool nodes. */
        PARTITION_TO_SPOOL,
        /** Drops the packets of the connections that the node opens to coordinators. */
        PARTITION_TO_COORDINATORS,
        /** Drops the packets of the RPC connections that other nodes open to the node. */
        PARTITION_INBOUND,
        /** Throttles, fails, resets or truncates every request. */
        FAIL_REQUESTS;

        public boolean isPartition() {
            return this == PARTITION_TO_SPOOL || this == PARTITION_TO_COORDINATORS || this == PARTITION_INBOUND;
        }
    }

    /** All but the gateways, {@link #ALL_NODES} and {@link #OBJECT_STORE} are nodes of one cluster. */
    public enum Target {
        WORKER,
        SPOOL,
        TWO_SPOOLS,
        ALL_SPOOLS,
        LEADER,
        /** The next leader to reach that point of a table commit. */
        LEADER_BEFORE_COMMIT,
        LEADER_DURING_COMMIT,
        LEADER_AFTER_COMMIT,
        STANDBY,
        /** The leader and one standby. */
        QUORUM,
        ALL_COORDINATORS,
        /** A rack's coordinator, workers and spool node. */
        RACK,
        GATEWAY,
        ALL_GATEWAYS,
        ALL_NODES,
        OBJECT_STORE
    }

    private final Action action;
    private final Target target;

    FaultKind(Action action, Target target) {
        this.action = action;
        this.target = target;
    }

    public Action getAction() {
        return action;
    }

    public Target getTarget() {
        return target;
    }

    /** Returns whether both replicas of an object can be lost or absent, alone or together with a later fault. */
    public boolean endangersReplicas() {
        return corruptsReplicas() || makesBothReplicasAbsent() || this == WIPE_ALL_SPOOLS;
    }

    boolean makesBothReplicasAbsent() {
        return target == Target.TWO_SPOOLS;
    }

    boolean corruptsReplicas() {
        return this == CORRUPT_SPOOL || this == DAMAGE_SPOOL;
    }

    boolean affectsSpool() {
        return target == Target.SPOOL
                || target == Target.TWO_SPOOLS
                || target == Target.ALL_SPOOLS
                || target == Target.RACK
                || target == Target.ALL_NODES;
    }

    /** Small queries have spool space that results do not fill. */
    boolean exhaustsSpool(ClientQuery query) {
        return (this == FILL_SPOOL && !query.isSmall()) || this == FILL_ALL_DISKS;
    }

    /** Returns whether {@code query} may have to wait until the fault ends. */
    boolean stopsQuery(ClientQuery query) {
        return this == KILL_QUORUM
                || this == KILL_ALL_COORDINATORS
                || this == LOSE_CLUSTER
                || this == WIPE_ALL_SPOOLS
                || exhaustsSpool(query);
    }

    public boolean killsGateway() {
        return target == Target.ALL_GATEWAYS || this == KILL_GATEWAY || this == WIPE_GATEWAY || this == DAMAGE_GATEWAY;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
