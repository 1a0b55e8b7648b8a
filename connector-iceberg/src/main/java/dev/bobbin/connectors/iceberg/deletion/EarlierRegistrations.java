package dev.bobbin.connectors.iceberg.deletion;

import dev.bobbin.connectors.iceberg.CatalogCalls;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.Metastore;
import dev.bobbin.connectors.iceberg.metastore.QualifiedName;
import dev.bobbin.connectors.iceberg.metastore.RegisteredVersions;
import dev.bobbin.connectors.iceberg.metastore.RelationSummary;
import dev.bobbin.core.error.BobbinException;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the tables that release 0.4.0 has registered their {@link RegisteredVersions}. A REST server would write those into the source's directory. */
final class EarlierRegistrations {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierRegistrations.class);
    private static final int MAX_TRY_COUNT = 10;

    private final CatalogCalls calls;
    private final Supplier<Metastore> metastore;
    private final GarbageStore store;
    private int remainingTryCount = MAX_TRY_COUNT;

    EarlierRegistrations(CatalogCalls calls, Supplier<Metastore> metastore, GarbageStore store) {
        this.calls = calls;
        this.metastore = metastore;
        this.store = store;
    }

    /** It does nothing once a call of this process has marked all, or {@link #MAX_TRY_COUNT} have failed. */
    synchronized void markTables() {
        if (remainingTryCount == 0 || store.getWarehouse().root() == null) {
            return;
        }
        remainingTryCount--;
        try {
            if (calls.callOnce("mark its registered tables", this::tryMarkTables)) {
                remainingTryCount = 0;
            }
        } catch (BobbinException e) {
            LOG.warn(
                    "Cannot find the tables that release 0.4.0 has registered in {}: {}",
                    calls.catalog(),
                    e.getMessage());
        }
    }

    private boolean tryMarkTables() {
        Set<String> directories =
                new ProtectedFiles(store.getStorage(), store.getWarehouse().getRoot()).listEarlierMetadataDirectories();
        if (directories.isEmpty() || !metastore.get().hasLedger()) {
            return true;
        }
        boolean hasMarkedAll = true;
        for (RelationSummary relation : metastore.get().listRelations()) {
            if (relation.directories().stream().map(IcebergLocations::normalize).anyMatch(directories::contains)) {
                hasMarkedAll &= tryMarkTable(relation.name());
            }
        }
        return hasMarkedAll;
    }

    private boolean tryMarkTable(QualifiedName name) {
        try {
            // After a conflict the copy stays, since the driver may have repeated a swap that had succeeded.
            return calls.callOnce(
                    "mark " + name + " as registered",
                    () -> metastore
                            .get()
                            .findTable(name)
                            .filter(table -> IcebergLocations.allowsDeletion(table)
                                    && RegisteredVersions.findListRoot(table).isEmpty())
                            .map(table -> swapVersion(name, table))
                            .orElse(true));
        } catch (BobbinException e) {
            LOG.warn("Release 0.3.0 could delete the registered files of {}: {}", name, e.getMessage());
            return false;
        }
    }

    /** The drop of a listed version deletes no file, also none that the source has written since, so its copy is listed first. */
    private boolean swapVersion(QualifiedName name, TableMetadata table) {
        String root = store.getWarehouse().getRoot();
        String copy = RegisteredVersions.writeVersion(table, root, new StorageFileIo(store.getStorage()));
        new ProtectedFiles(store.getStorage(), root).addCopy(table.metadataFileLocation(), copy);
        return metastore.get().markAsRegistered(name, table, copy);
    }
}
