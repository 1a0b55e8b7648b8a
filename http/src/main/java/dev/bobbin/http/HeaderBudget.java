package dev.bobbin.http;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.http.HttpCompliance;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpParser;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.VirtualThreads;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the large request headers of all connections take. A connection reads no further until a {@link HeaderPool}
 * has granted the memory, so the rest of its header waits in the socket. Jetty's parser keeps the buffer of its longest header, so a
 * connection is charged until it has closed and no thread uses it.
 */
final class HeaderBudget extends HttpConnectionFactory {
    /** Covers an ordinary request. {@code http.max-connections} bounds the sum of these. */
    private static final int UNCHARGED_BYTES = 16 << 10;

    /** The parser's buffer grows by doubling, and the value is a copy of it. */
    private static final int COPY_FACTOR = 3;

    private static final int FIELD_OVERHEAD_BYTES = 160;

    /** The part of a charge above this size comes from a separate pool, so the largest headers do not delay ordinary ones. */
    private static final int MAX_BASE_BYTES = 256 << 10;

    /** Trailers are parsed by threads that must not wait, so they are limited instead of charged. */
    private static final int MAX_TRAILER_BYTES = 4 << 10;

    /** The stack and the parsed input of a connection that waits for its first grant. */
    private static final int WAITER_BYTES = 32 << 10;

    /** The eviction of a connection during a response fails a query. */
    private static final Duration RESPONSE_GRACE_EXTENSION = Duration.ofSeconds(10);

    private final long maxBytes;
    private final HeaderPool basePool;
    private final HeaderPool excessPool;

    HeaderBudget(HttpConfiguration configuration, long maxBytes) {
        super(configuration);
        this.maxBytes = maxBytes;
        long poolBytes = maxBytes / 2;
        basePool = new HeaderPool(poolBytes, MAX_BASE_BYTES, Ints.saturatedCast(maxBytes / WAITER_BYTES));
        // The connections in this pool's queue hold at most half of the base pool.
        excessPool = new HeaderPool(
                poolBytes,
                Math.min(poolBytes / 2, (long) COPY_FACTOR * configuration.getRequestHeaderSize()),
                Ints.saturatedCast(poolBytes / 2 / MAX_BASE_BYTES));
    }

    @Override
    public Connection newConnection(Connector connector, EndPoint endPoint) {
        HttpConnection connection = new ChargedConnection(connector, endPoint);
        connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
        return configure(connection, connector, endPoint);
    }

    /** Makes {@code response} the last of its connection if that holds scarce memory, which a client tolerates better than an eviction. */
    static void prepareResponse(Request request, Response response) {
        ChargedConnection connection = getConnection(request);
        if (connection.chargeBytes > 0) {
            if (connection.baseLease.isUnderPressure() || connection.excessLease.isUnderPressure()) {
                response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
            }
            connection.renewGracePeriod(RESPONSE_GRACE_EXTENSION);
            Request.addCompletionListener(request, _ -> connection.renewGracePeriod(Duration.ZERO));
        }
    }

    /** Returns whether other requests wait for the memory that the headers of {@code request} hold. */
    static boolean isBlockingOtherRequests(Request request) {
        ChargedConnection connection = getConnection(request);
        return connection.baseLease.isOverdue() || connection.excessLease.isOverdue();
    }

    private static ChargedConnection getConnection(Request request) {
        return (ChargedConnection) request.getConnectionMetaData().getConnection();
    }

    private HttpException.RuntimeException createRefusal() {
        return new HttpException.RuntimeException(
                HttpStatus.SERVICE_UNAVAILABLE_503,
                "The headers of the open requests exceed " + maxBytes + " bytes of memory");
    }

    private final class ChargedConnection extends HttpConnection {
        private final HeaderPool.Lease baseLease;
        private final HeaderPool.Lease excessLease;

        /** The threads that parse or handle a request. */
        private final AtomicInteger threadCount = new AtomicInteger();

        private volatile boolean closed;
        private long chargeBytes;
        private int fieldCount;

        ChargedConnection(Connector connector, EndPoint endPoint) {
            super(HeaderBudget.this.getHttpConfiguration(), connector, endPoint);
            baseLease = basePool.openLease(endPoint, this::isWaitingForClient);
            excessLease = excessPool.openLease(endPoint, this::isWaitingForClient);
        }

        private boolean isWaitingForClient() {
            return threadCount.get() == 0 || isFillInterested();
        }

        /** Waits until the leases cover the parsed headers, and returns whether they do. */
        private boolean tryUpdateCharge() {
            long sizeBytes =
                    (long) COPY_FACTOR * getParser().getHeaderLength() + (long) FIELD_OVERHEAD_BYTES * fieldCount;
            if (sizeBytes <= Math.max(UNCHARGED_BYTES, chargeBytes)) {
                return true;
            }
            chargeBytes = sizeBytes;
            try {
                return baseLease.tryGrow(Math.min(sizeBytes, MAX_BASE_BYTES))
                        && excessLease.tryGrow(sizeBytes - MAX_BASE_BYTES);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return false;
            }
        }

        private void shrinkLeases(long sizeBytes) {
            baseLease.shrinkTo(sizeBytes);
            excessLease.shrinkTo(Math.max(0, sizeBytes - MAX_BASE_BYTES));
        }

        private void renewGracePeriod(Duration extension) {
            baseLease.renewGracePeriod(extension);
            excessLease.renewGracePeriod(extension);
        }

        /** Jetty resumes a connection here after an asynchronous write, and the next request must not block its small pool. */
        @Override
        protected Executor getExecutor() {
            return VirtualThreads.getVirtualThreadsExecutor(super.getExecutor());
        }

        @Override
        public void onFillable() {
            threadCount.incrementAndGet();
            try {
                super.onFillable();
            } finally {
                if (threadCount.decrementAndGet() == 0 && closed) {
                    shrinkLeases(0);
                }
            }
        }

        /** A slow client holds only as much as it has sent. */
        @Override
        public void fillInterested(Callback callback) {
            shrinkLeases(chargeBytes);
            super.fillInterested(callback);
        }

        @Override
        protected HttpParser newHttpParser(HttpCompliance compliance) {
            var handler =
                    (HttpParser.RequestHandler) super.newHttpParser(compliance).getHandler();
            HttpParser parser = new HttpParser(handler, getHttpConfiguration().getRequestHeaderSize(), compliance) {
                private int trailerBytes;

                // Charges an incomplete field after each input buffer.
                @Override
                public boolean parseNext(ByteBuffer buffer) {
                    trailerBytes = isState(State.TRAILER) ? trailerBytes + buffer.remaining() : 0;
                    boolean hasEvent = super.parseNext(buffer);
                    if (isState(State.TRAILER) && trailerBytes > MAX_TRAILER_BYTES) {
                        BufferUtil.clear(buffer);
                        badMessage(new HttpException.RuntimeException(HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431));
                    } else if (!hasEvent && inHeaderState() && !tryUpdateCharge()) {
                        BufferUtil.clear(buffer);
                        badMessage(createRefusal());
                    }
                    return hasEvent;
                }
            };
            // The cache takes 100 kB for each connection.
            parser.setHeaderCacheSize(0);
            parser.setHeaderCacheCaseSensitive(getHttpConfiguration().isHeaderCacheCaseSensitive());
            return parser;
        }

        @Override
        protected RequestHandler newRequestHandler() {
            return new RequestHandler() {
                @Override
                public void startRequest(String method, String uri, HttpVersion version) {
                    renewGracePeriod(Duration.ZERO);
                    super.startRequest(method, uri, version);
                }

                @Override
                public void parsedHeader(HttpField field) {
                    fieldCount++;
                    if (!tryUpdateCharge()) {
                        throw createRefusal();
                    }
                    super.parsedHeader(field);
                }

                @Override
                public boolean headerComplete() {
                    fieldCount = 0;
                    shrinkLeases(chargeBytes);
                    renewGracePeriod(Duration.ZERO);
                    return super.headerComplete();
                }

                @Override
                public void parsedTrailer(HttpField field) {
                    // No endpoint reads trailers, so they are not kept.
                }
            };
        }

        @Override
        public void onClose(@Nullable Throwable cause) {
            closed = true;
            if (threadCount.get() == 0) {
                shrinkLeases(0);
            }
            super.onClose(cause);
        }
    }
}
