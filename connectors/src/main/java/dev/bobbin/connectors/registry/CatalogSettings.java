package dev.bobbin.connectors.registry;

import com.google.common.base.CharMatcher;
import dev.bobbin.connectors.Catalog;
import dev.bobbin.connectors.ConnectorsConfig;
import dev.bobbin.connectors.files.FilesCatalog;
import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.backup.CatalogBackup;
import dev.bobbin.connectors.iceberg.catalog.WritableIcebergCatalog;
import dev.bobbin.connectors.iceberg.metastore.DirectoryPointerStore;
import dev.bobbin.connectors.iceberg.metastore.JdbcPointerStore;
import dev.bobbin.connectors.iceberg.metastore.PointerMetastore;
import dev.bobbin.connectors.iceberg.metastore.PointerStore;
import dev.bobbin.connectors.iceberg.metastore.RestMetastore;
import dev.bobbin.connectors.iceberg.metastore.Warehouse;
import dev.bobbin.connectors.parquet.FooterCache;
import dev.bobbin.connectors.storage.FileStorage;
import dev.bobbin.connectors.storage.MountChecks;
import dev.bobbin.connectors.storage.OutageRetry;
import dev.bobbin.connectors.storage.RoutingStorage;
import dev.bobbin.connectors.storage.S3Storage;
import dev.bobbin.core.config.ConfigKey;
import dev.bobbin.core.config.Configuration;
import dev.bobbin.core.config.ConfigurationException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates one configured catalog from its keys. */
record CatalogSettings(String name, Configuration configuration, MountChecks mountChecks) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String SQLITE_PREFIX = "jdbc:sqlite:";
    private static final List<ConfigKey<String>> JDBC_SECRET_KEYS =
            List.of(ConnectorsConfig.CATALOG_URI, ConnectorsConfig.JDBC_PASSWORD);

    Catalog createCatalog(FooterCache footers, Supplier<List<WritableIcebergCatalog>> peers) {
        FileStorage storage = createStorage();
        return switch (getValue(ConnectorsConfig.TYPE)) {
            case "files" -> new FilesCatalog(name, storage, getRoot(), footers, mountChecks);
            case "iceberg" -> createDirectoryCatalog(storage, footers, peers);
            case "iceberg-jdbc" -> createJdbcCatalog(storage, footers, peers);
            case "iceberg-rest" -> createRestCatalog(storage, footers, peers);
            default -> throw createError(ConnectorsConfig.TYPE, "files, iceberg, iceberg-jdbc or iceberg-rest");
        };
    }

    /** Returns whether other engines can register existing tables in the catalog. */
    boolean acceptsRegistrations() {
        return List.of("iceberg-jdbc", "iceberg-rest").contains(getValue(ConnectorsConfig.TYPE));
    }

    CatalogBackup createBackup() {
        return switch (getValue(ConnectorsConfig.TYPE)) {
            case "iceberg" ->
                new CatalogBackup(
                        createDirectoryStore(),
                        createStorage(),
                        createWarehouse(getRoot(), true),
                        createCalls(List.of()));
            case "iceberg-jdbc" -> {
                CatalogCalls calls = createCalls(JDBC_SECRET_KEYS);
                FileStorage storage = createStorage();
                yield new CatalogBackup(
                        calls.call("connect", createJdbcConnector(storage, true)),
                        storage,
                        createWarehouse(findRoot(), false),
                        calls);
            }
            default -> throw createError(ConnectorsConfig.TYPE, "iceberg or iceberg-jdbc for a backup");
        };
    }

    private FileStorage createStorage() {
        return new RoutingStorage(new S3Storage(new S3Storage.Settings(
                getValue(ConnectorsConfig.S3_REGION),
                findValue(ConnectorsConfig.S3_ENDPOINT).orElse(null),
                getValue(ConnectorsConfig.OUTAGE_TIMEOUT))));
    }

    private @Nullable String findRoot() {
        return findValue(ConnectorsConfig.LOCATION).map(_ -> getRoot()).orElse(null);
    }

    private String getRoot() {
        String location = getValue(ConnectorsConfig.LOCATION);
        if (S3Storage.isS3Location(location)) {
            return CharMatcher.is('/').trimTrailingFrom(location);
        }
        Path root = Path.of(location).toAbsolutePath().normalize();
        if (!Files.isDirectory(root)) {
            throw createError(
                    ConnectorsConfig.LOCATION, "an existing directory or s3://bucket/prefix, not " + location);
        }
        return root.toString();
    }

    private PointerStore createDirectoryStore() {
        String warehouse = getRoot();
        if (S3Storage.isS3Location(warehouse)) {
            throw createError(
                    ConnectorsConfig.LOCATION,
                    "a directory; tables on S3 need a catalog of type iceberg-jdbc or iceberg-rest");
        }
        Path path = Path.of(warehouse);
        return new DirectoryPointerStore(
                path, mountChecks.createCheck(name, path, () -> DirectoryPointerStore.findIdentity(path)));
    }

    private Catalog createDirectoryCatalog(
            FileStorage storage, FooterCache footers, Supplier<List<WritableIcebergCatalog>> peers) {
        String warehouse = getRoot();
        PointerStore store = createDirectoryStore();
        return new WritableIcebergCatalog(
                createCalls(List.of()),
                () -> new PointerMetastore(store, new StorageFileIo(storage), createWarehouse(warehouse, true)),
                storage,
                footers,
                warehouse,
                mountChecks,
                peers);
    }

    private Warehouse createWarehouse(@Nullable String root, boolean holdsAllTables) {
        return new Warehouse(
                ConnectorsConfig.forCatalog(ConnectorsConfig.LOCATION, name).name(), root, holdsAllTables);
    }

    private Supplier<PointerStore> createJdbcConnector(FileStorage storage, boolean mustExist) {
        String uri = getValue(ConnectorsConfig.CATALOG_URI);
        if (!uri.startsWith("jdbc:postgresql:") && !uri.startsWith(SQLITE_PREFIX)) {
            throw createError(ConnectorsConfig.CATALOG_URI, "a JDBC URL of PostgreSQL or SQLite");
        }
        // Each driver ignores the other's properties. Below EXTRA, a power loss can bring back SQLite's journal and
        // undo a commit.
        Map<String, String> properties = new TreeMap<>(Map.of(
                "jdbc.socketTimeout",
                String.valueOf(TIMEOUT.toSeconds()),
                "jdbc.synchronous",
                "EXTRA",
                "jdbc.busy_timeout",
                String.valueOf(TIMEOUT.toMillis())));
        findValue(ConnectorsConfig.JDBC_USER).ifPresent(user -> properties.put("jdbc.user", user));
        findValue(ConnectorsConfig.JDBC_PASSWORD).ifPresent(password -> properties.put("jdbc.password", password));
        String registeredName = findValue(ConnectorsConfig.JDBC_CATALOG_NAME).orElse(name);
        Runnable mountCheck = uri.startsWith(SQLITE_PREFIX) ? createSqliteCheck(uri) : () -> {};
        String root = findRoot();
        return () -> {
            mountCheck.run();
            if (mustExist && !JdbcPointerStore.hasCatalog(registeredName, uri, properties)) {
                throw new ConfigurationException("The database has no catalog '%s'; check %s and %s"
                        .formatted(
                                registeredName,
                                ConnectorsConfig.forCatalog(ConnectorsConfig.CATALOG_URI, name)
                                        .name(),
                                ConnectorsConfig.forCatalog(ConnectorsConfig.JDBC_CATALOG_NAME, name)
                                        .name()));
            }
            return new JdbcPointerStore(registeredName, uri, properties, root, storage);
        };
    }

    private Catalog createJdbcCatalog(
            FileStorage storage, FooterCache footers, Supplier<List<WritableIcebergCatalog>> peers) {
        Supplier<PointerStore> connector = createJdbcConnector(storage, false);
        String warehouse = findRoot();
        return new WritableIcebergCatalog(
                createCalls(JDBC_SECRET_KEYS),
                () -> new PointerMetastore(
                        connector.get(), new StorageFileIo(storage), createWarehouse(warehouse, false)),
                storage,
                footers,
                warehouse,
                mountChecks,
                peers);
    }

    /** The driver creates a missing database file. */
    private Runnable createSqliteCheck(String uri) {
        Path file = Path.of(uri.substring(SQLITE_PREFIX.length()).replaceAll("^file:|\\?.*", ""));
        return mountChecks.createCheck(
                name, file, () -> file.toFile().length() > 0 ? Optional.of("sqlite") : Optional.empty());
    }

    private Catalog createRestCatalog(
            FileStorage storage, FooterCache footers, Supplier<List<WritableIcebergCatalog>> peers) {
        String uri = getValue(ConnectorsConfig.CATALOG_URI);
        if (!uri.startsWith("http://") && !uri.startsWith("https://")) {
            throw createError(ConnectorsConfig.CATALOG_URI, "an HTTP or HTTPS URL");
        }
        String timeoutMillis = String.valueOf(TIMEOUT.toMillis());
        Map<String, String> properties = new TreeMap<>(Map.of(
                "uri",
                uri,
                "rest-metrics-reporting-enabled",
                "false",
                // The default takes 31 s for a table whose load always fails. CatalogCalls waits for the end of an
                // outage.
                "rest.client.max-retries",
                "2",
                "rest.client.connection-timeout-ms",
                timeoutMillis,
                "rest.client.socket-timeout-ms",
                timeoutMillis));
        findValue(ConnectorsConfig.REST_WAREHOUSE).ifPresent(warehouse -> properties.put("warehouse", warehouse));
        findValue(ConnectorsConfig.REST_TOKEN)
                .ifPresent(token -> properties.putAll(Map.of("token", token, "token-refresh-enabled", "false")));
        return new WritableIcebergCatalog(
                createCalls(List.of(ConnectorsConfig.REST_TOKEN)),
                () -> new RestMetastore(name, properties, new StorageFileIo(storage)),
                storage,
                footers,
                null,
                mountChecks,
                peers);
    }

    private CatalogCalls createCalls(List<ConfigKey<String>> secretKeys) {
        List<String> secrets = secretKeys.stream()
                .flatMap(key -> findValue(key).stream())
                .filter(secret -> !secret.isEmpty())
                .toList();
        return new CatalogCalls(name, secrets, new OutageRetry(getValue(ConnectorsConfig.OUTAGE_TIMEOUT)));
    }

    private <T> T getValue(ConfigKey<T> key) {
        return configuration.get(ConnectorsConfig.forCatalog(key, name));
    }

    private <T> Optional<T> findValue(ConfigKey<T> key) {
        return configuration.find(ConnectorsConfig.forCatalog(key, name));
    }

    /** The message omits the value, which may be a secret. */
    private ConfigurationException createError(ConfigKey<?> key, String expected) {
        return new ConfigurationException("Invalid value for %s: expected %s"
                .formatted(ConnectorsConfig.forCatalog(key, name).name(), expected));
    }
}
