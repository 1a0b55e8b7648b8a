package dev.bobbin.coordinator.mount;

import dev.bobbin.coordinator.mount.MountMessage.CatalogView;
import dev.bobbin.coordinator.mount.MountMessage.DirectoryView;
import dev.bobbin.coordinator.mount.MountMessage.GetCatalogView;
import dev.bobbin.coordinator.mount.MountMessage.GetDirectoryView;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.NodeConfig;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Failure;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.rpc.Incoming;
import dev.bobbin.rpc.RpcTransport;
import dev.bobbin.rpc.Service;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.MountChecks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares this coordinator's file system with those of the other coordinators. */
public final class CatalogMounts implements MountChecks, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMounts.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Path dataDirectory;
    private final PeerRequests peers;
    private final DeclaredMounts declaredMounts;
    private final Map<String, CatalogMount> mounts = new ConcurrentHashMap<>();

    /** A read of a network file system may block for as long as its server is down. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("mount-check-", 0).daemon().factory());

    public CatalogMounts(Configuration configuration, RpcTransport transport) {
        this(configuration, transport, DeclaredMounts.SYSTEM);
    }

    CatalogMounts(Configuration configuration, RpcTransport transport, DeclaredMounts declaredMounts) {
        this.declaredMounts = declaredMounts;
        dataDirectory = configuration.get(NodeConfig.DATA_DIRECTORY);
        peers = new PeerRequests(configuration, transport);
    }

    @Override
    public Runnable createCheck(String catalog, Path path, Supplier<Optional<String>> identityReader) {
        CatalogMount mount = new CatalogMount(
                path,
                identityReader,
                () -> peers.fetchResponses(new GetCatalogView(catalog), CatalogView.class),
                dataDirectory.resolve("catalog-identity-" + catalog));
        mounts.put(catalog, mount);
        return () -> {
            mount.checkView();
            if (mount.getView().identity() == null) {
                declaredMounts.checkMounted(path);
            }
        };
    }

    @Override
    public void checkVisible(Path directory) {
        List<DirectoryView> views = fetchDirectoryViews(directory);
        if (!views.isEmpty() && views.stream().noneMatch(DirectoryView::exists)) {
            throw createMountError(directory.resolve("..").normalize());
        }
    }

    @Override
    public void checkEmpty(Path directory) {
        // The first subdirectory may have been created while the peers answered.
        if (!fetchDirectoryViews(directory).stream().allMatch(DirectoryView::isEmpty)
                && readDirectoryView(directory).isEmpty()) {
            throw createMountError(directory);
        }
    }

    public Service<?> getService() {
        return new Service<>(MountMessage.PROTOCOL, incoming -> executor.execute(() -> serveRequest(incoming)));
    }

    /** A standby opens no catalog, so it polls for the identities. */
    public void startPolling() {
        mounts.forEach((catalog, mount) -> executor.execute(() -> pollIdentity(catalog, mount)));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private static void pollIdentity(String catalog, CatalogMount mount) {
        try {
            while (!tryAcceptIdentity(catalog, mount)) {
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static boolean tryAcceptIdentity(String catalog, CatalogMount mount) {
        try {
            if (mount.getView().identity() == null) {
                return false;
            }
            mount.checkView();
            return true;
        } catch (RuntimeException e) {
            LOG.debug("The identity of catalog {} is not accepted yet: {}", catalog, e.getMessage());
            return false;
        }
    }

    private void serveRequest(Incoming<MountMessage> incoming) {
        try {
            incoming.reply(
                    switch (incoming.message()) {
                        case GetCatalogView(String catalog) ->
                            Optional.ofNullable(mounts.get(catalog))
                                    .map(CatalogMount::getView)
                                    .orElse(new CatalogView(null, null));
                        case GetDirectoryView(String path) -> readDirectoryView(Path.of(path));
                        case CatalogView _, DirectoryView _ -> throw new IllegalStateException("Expected a request");
                    });
        } catch (RuntimeException e) {
            incoming.fail(Failure.from(e));
        }
    }

    private static DirectoryView readDirectoryView(Path directory) {
        boolean exists = Files.isDirectory(directory);
        return new DirectoryView(
                exists,
                !exists
                        || new LocalStorage()
                                .listDirectories(directory.toString()).stream().allMatch(FileStorage::isHidden));
    }

    private List<DirectoryView> fetchDirectoryViews(Path directory) {
        return peers.fetchResponses(new GetDirectoryView(directory.toString()), DirectoryView.class);
    }

    private static BobbinException createMountError(Path directory) {
        return new BobbinException(
                ConnectorErrorCode.STORAGE_ERROR,
                "The coordinators see different files in %s. Check that all of them have mounted it"
                        .formatted(directory));
    }
}
