package dev.bobbin.http.protocol;

/** The paths of a coordinator's status and administration endpoints. */
public final class CoordinatorPaths {
    public static final String CLUSTER = "/v1/cluster";
    public static final String CLUSTER_DRAIN = CLUSTER + "/drain";
    /** A POST logs the keys in its JSON array, and returns the IDs of the queries that have one; see {@link ProtocolHeaders#CANCELLATION_KEYS}. */
    public static final String TOMBSTONES = CLUSTER + "/tombstones";

    /** A POST returns whether the log has the start or a tombstone of the statement whose cancellation keys are in its JSON array. */
    public static final String OWNER_LOOKUP = CLUSTER + "/owner-lookup";

    /** A POST counts as a request of every query's client. */
    public static final String CLIENT_HEARTBEAT = CLUSTER + "/client-heartbeat";

    /** A GET returns a {@link MemberListing}. A POST applies a {@link MemberChange}. */
    public static final String COORDINATORS = CLUSTER + "/coordinators";

    public static final String QUERIES = "/v1/query";
    public static final String NODES = "/v1/node";

    /** Marks a gateway's request for {@link #CLUSTER}. A leader that gets none hands over to a standby that does. */
    public static final String GATEWAY_PROBE_PARAMETER = "gatewayProbe";

    /** Follows the path of a query. A POST cancels the query, or frees its checkpoint. */
    public static final String CANCEL_SUFFIX = "/cancel";

    public static final String KEEP_CHECKPOINT_PARAMETER = "keepCheckpoint";

    /** Like {@link #CANCEL_SUFFIX}, for a {@code DELETE} of the client protocol, with which a client also closes a failed statement. */
    public static final String CLOSE_SUFFIX = CANCEL_SUFFIX + "?" + KEEP_CHECKPOINT_PARAMETER + "=true";

    /** Follows the path of a segment, and returns its location in the spool. */
    public static final String SEGMENT_LOCATION_SUFFIX = "/location";

    private CoordinatorPaths() {}
}
