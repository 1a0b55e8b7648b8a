package dev.bobbin.http;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the large request headers of all connections take. Jetty's parser keeps the buffer of its longest header,
 * so a connection is charged until it closes. Above the limit, the least recently used connections that are idle or have incomplete
 * headers are closed. If that frees too little, the request gets status 503 or loses its connection.
 */
final class HeaderBudget extends HttpConnectionFactory {
    /** Covers an ordinary request. {@code http.max-connections} bounds the sum of these. */
    private static final int UNCHARGED_BYTES = 16 << 10;

    /** The parser's buffer grows by doubling, and the value is a copy of it. */
    private static final int COPY_FACTOR = 3;

    private static final int FIELD_OVERHEAD_BYTES = 160;

    /** A larger charge is admitted only within half of the budget, which leaves room for ordinary prepared statements. */
    private static final int LARGE_CHARGE_BYTES = 256 << 10;

    private final long maxBytes;
    private final SequencedMap<HttpConnection, Long> charges = new LinkedHashMap<>();
    private long usedBytes;

    HeaderBudget(HttpConfiguration configuration, long maxBytes) {
        super(configuration);
        this.maxBytes = maxBytes;
    }

    @Override
    public Connection newConnection(Connector connector, EndPoint endPoint) {
        HttpConnection connection = new ChargedConnection(connector, endPoint);
        connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
        return configure(connection, connector, endPoint);
    }

    private boolean tryCharge(HttpConnection connection, long sizeBytes) {
        List<HttpConnection> evicted = new ArrayList<>();
        synchronized (this) {
            if (!connection.getEndPoint().isOpen()) {
                return false;
            }
            long previousBytes = charges.getOrDefault(connection, 0L);
            long chargeBytes = Math.max(sizeBytes, previousBytes);
            long excessBytes = usedBytes
                    - previousBytes
                    + chargeBytes
                    - (chargeBytes > LARGE_CHARGE_BYTES ? maxBytes / 2 : maxBytes);
            for (var entry : charges.entrySet()) {
                if (excessBytes <= 0) {
                    break;
                }
                if (!entry.getKey().equals(connection)
                        && entry.getKey().getParser().inHeaderState()) {
                    evicted.add(entry.getKey());
                    excessBytes -= entry.getValue();
                }
            }
            if (excessBytes > 0) {
                return false;
            }
            evicted.forEach(this::releaseCharge);
            charges.putLast(connection, chargeBytes);
            usedBytes += chargeBytes - previousBytes;
        }
        evicted.forEach(other -> other.getEndPoint().close());
        return true;
    }

    private synchronized void releaseCharge(HttpConnection connection) {
        Long chargeBytes = charges.remove(connection);
        usedBytes -= chargeBytes == null ? 0 : chargeBytes;
    }

    private final class ChargedConnection extends HttpConnection {
        private int fieldCount;

        ChargedConnection(Connector connector, EndPoint endPoint) {
            super(HeaderBudget.this.getHttpConfiguration(), connector, endPoint);
        }

        private boolean updateCharge() {
            long sizeBytes =
                    (long) COPY_FACTOR * getParser().getHeaderLength() + (long) FIELD_OVERHEAD_BYTES * fieldCount;
            return sizeBytes <= UNCHARGED_BYTES || tryCharge(this, sizeBytes);
        }

        /** Charges an incomplete header before the connection waits for the rest of it. */
        @Override
        public void fillInterested(Callback callback) {
            if (!updateCharge()) {
                getEndPoint().close();
            }
            super.fillInterested(callback);
        }

        @Override
        protected RequestHandler newRequestHandler() {
            return new RequestHandler() {
                @Override
                public void messageBegin() {
                    fieldCount = 0;
                    super.messageBegin();
                }

                @Override
                public void parsedHeader(HttpField field) {
                    fieldCount++;
                    if (!updateCharge()) {
                        throw new HttpException.RuntimeException(
                                HttpStatus.SERVICE_UNAVAILABLE_503,
                                "The headers of the open requests exceed " + maxBytes + " bytes of memory");
                    }
                    super.parsedHeader(field);
                }

                @Override
                public void parsedTrailer(HttpField field) {
                    // No endpoint reads trailers, so they are not kept.
                }
            };
        }

        @Override
        public void onClose(@Nullable Throwable cause) {
            releaseCharge(this);
            super.onClose(cause);
        }
    }
}
