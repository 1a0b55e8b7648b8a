package dev.bobbin.testing.lakehouse;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.plan.node.ChangeHandle;
import dev.bobbin.spi.View;
import dev.bobbin.spi.registry.CatalogLoader;
import dev.bobbin.spi.write.CommitResult;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.WritableCatalog;
import dev.bobbin.testing.ExpectedFailure;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The REST protocol has no condition for these requests, and they leave no trace that outlives a drop. */
class RestProtocolLimitTest {
    private static final String BUG = "rest-views-and-schemas";

    private final Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private WritableCatalog catalog;

    @BeforeEach
    void startServer() throws Exception {
        InMemoryCatalog backend = new InMemoryCatalog();
        backend.initialize("backend", Map.of("warehouse", "/warehouse"));
        ServletContextHandler context = new ServletContextHandler();
        context.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(backend)), "/*");
        server.setHandler(context);
        server.start();
        catalog = CatalogLoader.load(Configuration.of(Map.of(
                        "catalog.ice.type",
                        "iceberg-rest",
                        "catalog.ice.uri",
                        server.getURI().toString())))
                .getWritableCatalog("ice");
    }

    @AfterEach
    void stopServer() throws Exception {
        server.stop();
    }

    @Test
    @ExpectedFailure(BUG)
    void pausedLeaderDoesNotCreateADroppedSchemaAgain() {
        ChangeHandle creation = catalog.beginCreateSchema(createUniqueKey(), "s", SaveMode.FAIL);

        catalog.commit(creation, List.of(), () -> {
            commitChange(creation);
            commitChange(catalog.beginDropSchema(createUniqueKey(), "s", List.of()));
        });

        assertThat(catalog.listSchemas()).isEmpty();
    }

    @Test
    @ExpectedFailure(BUG)
    void newLeaderDoesNotCreateADroppedViewAgain() {
        commitChange(catalog.beginCreateSchema(createUniqueKey(), "s", SaveMode.FAIL));
        View view = new View("SELECT 1", List.of(new Column("a", SimpleType.BIGINT)), null, null, null, null, Map.of());
        ChangeHandle creation = catalog.beginCreateView(createUniqueKey(), "s", "v", view, SaveMode.FAIL);
        commitChange(creation);
        commitChange(catalog.beginDropView(createUniqueKey(), "s", "v"));

        commitChange(creation);

        assertThat(catalog.listViews("s")).isEmpty();
    }

    private void commitChange(ChangeHandle change) {
        checkState(
                catalog.commit(change, List.of(), () -> {}) instanceof CommitResult.Committed,
                "%s was rejected",
                change);
    }

    private static String createUniqueKey() {
        return UUID.randomUUID().toString().replace("-", "");
    }
}
