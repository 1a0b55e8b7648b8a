package dev.bobbin.connectors.iceberg;

import com.google.common.base.Strings;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ConfigResponseParser;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.ErrorResponseParser;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;

/** The Iceberg project's REST server on the loopback interface, over a JDBC catalog in SQLite. */
public final class RestCatalogServer implements AutoCloseable {
    public static final String TOKEN = "rest-token-7f3a";

    /** Like Nessie, the server takes {@code t@main} for {@code t}. */
    private static final String ALIAS_SUFFIX = "%40main";

    private final JdbcCatalog backend;
    private final Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private final AtomicInteger replacementStatus = new AtomicInteger();

    private final AtomicInteger refusalCount = new AtomicInteger();
    private volatile int refusalStatus;
    private final AtomicReference<Runnable> beforeChange = new AtomicReference<>(() -> {});
    private final AtomicReference<Runnable> beforeRepetition = new AtomicReference<>();
    private final AtomicBoolean holdsNextChange = new AtomicBoolean();
    private volatile HttpRequest heldRequest;
    private final AtomicInteger misroutedCount = new AtomicInteger();
    private volatile ToIntFunction<String> readStatus = _ -> 0;
    private final AtomicInteger purgeCount = new AtomicInteger();

    private final List<String> changeKeys = new CopyOnWriteArrayList<>();
    private volatile boolean offersIdempotencyKeys;

    public RestCatalogServer(Path database, Path warehouse) throws Exception {
        this(database, warehouse.toString(), new LocalStorage());
    }

    public RestCatalogServer(Path database, String warehouse, FileStorage storage) throws Exception {
        backend = new JdbcCatalog(_ -> new OtherEngineFileIo(storage), null, true);
        backend.initialize(
                "backend",
                Map.of(
                        "uri",
                        "jdbc:sqlite:" + database,
                        "warehouse",
                        warehouse,
                        "jdbc.schema-version",
                        "V1",
                        "jdbc.busy_timeout",
                        "60000"));
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(new CatalogServlet(), "/*");
        server.setHandler(context);
        server.start();
    }

    public URI getUri() {
        return server.getURI();
    }

    /** Makes the server execute the next POST and then answer with the HTTP {@code status} of a failure. */
    public void failNextResponse(int status) {
        replacementStatus.set(status);
    }

    /** Makes the server answer the next {@code count} POST requests with {@code status}, without executing them. */
    public void refuseRequests(int status, int count) {
        refusalStatus = status;
        refusalCount.set(count);
    }

    /** Runs {@code action} when the next POST or DELETE has arrived, as if the network had delayed that request. */
    public void delayNextChange(Runnable action) {
        beforeChange.set(action);
    }

    /** Makes the server execute the next POST, run {@code action}, and answer with a status after which the client repeats it. */
    public void repeatNextChange(Runnable action) {
        beforeRepetition.set(action);
    }

    /** Makes the server answer the next POST with status 504, and keep it for {@link #deliverHeldChange}. */
    public void holdNextChange() {
        holdsNextChange.set(true);
    }

    public void deliverHeldChange() throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            client.send(heldRequest, HttpResponse.BodyHandlers.discarding());
        }
    }

    /** Makes the server answer the next {@code count} requests with status 404, as does a load balancer without a route. */
    public void misrouteRequests(int count) {
        misroutedCount.set(count);
    }

    /** Calls {@code status} with the path of each GET request, and answers with its result unless that is 0, or with its exception. */
    public void interceptReads(ToIntFunction<String> status) {
        readStatus = status;
    }

    /** Affects the clients that connect afterward. */
    public void offerIdempotencyKeys() {
        offersIdempotencyKeys = true;
    }

    /** Returns the idempotency key, or an empty string, of each POST and DELETE since the last call. */
    public List<String> drainChangeKeys() {
        List<String> keys = List.copyOf(changeKeys);
        changeKeys.clear();
        return keys;
    }

    public int getPurgeCount() {
        return purgeCount.get();
    }

    /** Removes all snapshots but the current one from the table's metadata, as another engine's maintenance does. */
    public void expireSnapshots(String schema, String table) {
        backend.loadTable(TableIdentifier.of(schema, table))
                .expireSnapshots()
                .expireOlderThan(Long.MAX_VALUE)
                .cleanExpiredFiles(false)
                .commit();
    }

    @Override
    public void close() throws Exception {
        server.stop();
        backend.close();
    }

    private final class CatalogServlet extends RESTCatalogServlet {
        CatalogServlet() {
            super(new RESTCatalogAdapter(backend));
        }

        @Override
        protected void service(HttpServletRequest request, HttpServletResponse response)
                throws ServletException, IOException {
            if (request.getRequestURI().endsWith(ALIAS_SUFFIX)) {
                service(
                        new HttpServletRequestWrapper(request) {
                            @Override
                            public String getRequestURI() {
                                return super.getRequestURI().replace(ALIAS_SUFFIX, "");
                            }
                        },
                        response);
                return;
            }
            String authorization = String.valueOf(request.getHeader("Authorization"));
            if (!authorization.equals("Bearer " + TOKEN)) {
                response.setStatus(HttpServletResponse.SC_UNAUTHORIZED);
                response.getWriter().print("Invalid credentials: " + authorization);
                return;
            }
            int remainingCount = misroutedCount.getAndDecrement();
            if (remainingCount > 0) {
                response.setStatus(HttpServletResponse.SC_NOT_FOUND);
                response.getWriter().print(remainingCount % 2 == 0 ? "no route" : "");
                return;
            }
            if (offersIdempotencyKeys && request.getRequestURI().endsWith("/config")) {
                response.getWriter()
                        .print(ConfigResponseParser.toJson(ConfigResponse.builder()
                                .withOverride("view-endpoints-supported", "true")
                                .withIdempotencyKeyLifetime("PT30M")
                                .build()));
                return;
            }
            int injectedStatus;
            try {
                injectedStatus = request.getMethod().equals("GET") ? readStatus.applyAsInt(request.getRequestURI()) : 0;
            } catch (RuntimeException e) {
                ErrorResponse.Builder builder = ErrorResponse.builder();
                RESTCatalogAdapter.configureResponseFromException(e, builder);
                ErrorResponse error = builder.build();
                injectedStatus = error.code();
                response.getWriter().print(ErrorResponseParser.toJson(error));
            }
            if (injectedStatus != 0) {
                response.setStatus(injectedStatus);
                return;
            }
            if (!Set.of("GET", "HEAD").contains(request.getMethod())) {
                changeKeys.add(Strings.nullToEmpty(request.getHeader("Idempotency-Key")));
                beforeChange.getAndSet(() -> {}).run();
                if (refusalCount.getAndDecrement() > 0) {
                    response.setStatus(refusalStatus);
                    return;
                }
            }
            if ("true".equals(request.getParameter("purgeRequested"))) {
                purgeCount.incrementAndGet();
            }
            boolean isPost = request.getMethod().equals("POST");
            if (isPost && holdsNextChange.getAndSet(false)) {
                heldRequest = HttpRequest.newBuilder(
                                URI.create(request.getRequestURL().toString()))
                        .version(HttpClient.Version.HTTP_1_1)
                        .header("Authorization", authorization)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(
                                request.getInputStream().readAllBytes()))
                        .build();
                response.setStatus(HttpServletResponse.SC_GATEWAY_TIMEOUT);
                return;
            }
            Runnable concurrentAction = isPost ? beforeRepetition.getAndSet(null) : null;
            int status = isPost ? replacementStatus.getAndSet(0) : 0;
            if (status == 0 && concurrentAction == null) {
                super.service(request, response);
                return;
            }
            // The servlet closes its writer, which would send the real response.
            super.service(request, new HttpServletResponseWrapper(response) {
                @Override
                public PrintWriter getWriter() {
                    return new PrintWriter(Writer.nullWriter());
                }
            });
            if (concurrentAction == null) {
                response.setStatus(status);
            } else {
                concurrentAction.run();
                response.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
                response.setHeader("Retry-After", "1");
            }
        }
    }
}
