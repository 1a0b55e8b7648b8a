package dev.bobbin.http.protocol;

/** Header names of the Trino client protocol, and those that gateways and coordinators add between themselves. */
public final class ProtocolHeaders {
    public static final String TRINO_PREFIX = "X-Trino-";
    public static final String USER = "X-Trino-User";
    public static final String SOURCE = "X-Trino-Source";
    public static final String CATALOG = "X-Trino-Catalog";
    public static final String SCHEMA = "X-Trino-Schema";
    public static final String TIME_ZONE = "X-Trino-Time-Zone";
    public static final String LANGUAGE = "X-Trino-Language";
    public static final String SESSION = "X-Trino-Session";
    public static final String PREPARED_STATEMENT = "X-Trino-Prepared-Statement";
    public static final String TRANSACTION_ID = "X-Trino-Transaction-Id";
    public static final String CLIENT_TAGS = "X-Trino-Client-Tags";
    public static final String CLIENT_CAPABILITIES = "X-Trino-Client-Capabilities";
    public static final String QUERY_DATA_ENCODING = "X-Trino-Query-Data-Encoding";
    public static final String ROUTING_GROUP = "X-Trino-Routing-Group";

    public static final String SET_CATALOG = "X-Trino-Set-Catalog";
    public static final String SET_SCHEMA = "X-Trino-Set-Schema";
    public static final String SET_SESSION = "X-Trino-Set-Session";
    public static final String CLEAR_SESSION = "X-Trino-Clear-Session";
    public static final String ADDED_PREPARE = "X-Trino-Added-Prepare";
    public static final String DEALLOCATED_PREPARE = "X-Trino-Deallocated-Prepare";
    public static final String STARTED_TRANSACTION_ID = "X-Trino-Started-Transaction-Id";
    public static final String CLEAR_TRANSACTION_ID = "X-Trino-Clear-Transaction-Id";

    /** In a request: the scheme and authority that the client uses, for the URLs in the response. */
    public static final String BASE_URI = "X-Bobbin-Base-Uri";
    /** In a POST: the URL-encoded groups of the session's user. It is absent if they are unknown. */
    public static final String GROUPS = "X-Bobbin-Groups";
    /** In a request: the query must belong to this user. It is absent for an administrator. */
    public static final String REQUIRED_OWNER = "X-Bobbin-Required-Owner";
    /** In a poll: its credentials are no longer valid, so it must not start the query. */
    public static final String CREDENTIALS_EXPIRED = "X-Bobbin-Credentials-Expired";
    /** In a POST: the time that the statement has waited in the gateway. */
    public static final String GATEWAY_WAIT_MILLIS = "X-Bobbin-Gateway-Wait-Millis";
    /** In a POST: the client is sent the ID of the started query instead of its result. */
    public static final String SUBMIT_ONLY = "X-Bobbin-Submit-Only";
    /** In a POST: the gateway may have missed a drain, so a draining cluster answers with status 409. */
    public static final String UNLESS_DRAINING = "X-Bobbin-Unless-Draining";

    /**
     * In a POST: the keys of a statement that has waited in the gateways' queue. The cluster registers one query for them, and cancels it
     * when it has the tombstone of one.
     */
    public static final String CANCELLATION_KEYS = "X-Bobbin-Cancellation-Keys";

    /** In a POST or a poll: text to append to the slug of {@code nextUri}. The gateway removes it from the next request. */
    public static final String SLUG_SUFFIX = "X-Bobbin-Slug-Suffix";

    /** In a request for a segment, which clients send without their credentials: the secret that the query's response gave for it. */
    public static final String SEGMENT_TOKEN = "X-Bobbin-Segment-Token";

    /** In the response to a POST: the ID of the registered query. It is absent if the query was refused. */
    public static final String QUERY_ID = "X-Bobbin-Query-Id";
    /** In the response to a POST: the query was refused for a reason that another cluster may not have. */
    public static final String CLUSTER_REFUSAL = "X-Bobbin-Cluster-Refusal";
    /** In the response to a poll with {@link #CREDENTIALS_EXPIRED}: the {@link StatementEffect} unless a later poll starts the query. */
    public static final String EFFECT = "X-Bobbin-Effect";
    /** In the refusal of a cancel by ID: the latest query that has resumed its target. */
    public static final String SUCCESSOR_ID = "X-Bobbin-Successor-Id";
    /** In a response: it has no {@code nextUri}. */
    public static final String LAST_RESPONSE = "X-Bobbin-Last-Response";

    private ProtocolHeaders() {}
}
