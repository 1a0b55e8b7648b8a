package dev.bobbin.connectors.iceberg.deletion;

import com.google.common.collect.Sets;
import dev.bobbin.connectors.iceberg.StorageFileIo;
import dev.bobbin.connectors.iceberg.metastore.IcebergLocations;
import dev.bobbin.connectors.iceberg.metastore.MetadataFiles;
import dev.bobbin.connectors.iceberg.metastore.TableFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.LocalStorage;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Refuses to register or import files in a directory that only other clusters have claimed, since their collectors may lack this catalog. */
public record ForeignClaims(StorageClaims claims) {
    /** Each write has a subdirectory of the table's data directory, so only the claims in and above the latter are listed. */
    public void checkTable(String metadataLocation) {
        FileIO io = new StorageFileIo(claims.storage());
        TableMetadata table = MetadataFiles.readMetadata(io, metadataLocation);
        Set<String> tableDirectories = IcebergLocations.getFileDirectories(table);
        checkDirectories(Sets.union(tableDirectories, Set.of(IcebergLocations.getParent(metadataLocation))));
        Set<String> parents = ConcurrentHashMap.newKeySet();
        TableFiles withoutContent = TableFiles.list(table, io, true, file -> {
            parents.add(IcebergLocations.getParent(file));
            return false;
        });
        withoutContent.getLevels().stream()
                .flatMap(Collection::stream)
                .forEach(file -> parents.add(IcebergLocations.getParent(file)));
        parents.removeIf(parent ->
                tableDirectories.stream().anyMatch(directory -> IcebergLocations.isInside(parent, directory)));
        checkDirectories(parents);
    }

    public void checkFiles(List<String> files) {
        checkDirectories(files.stream().map(IcebergLocations::getParent).collect(Collectors.toSet()));
        files.forEach(this::checkLinkTarget);
    }

    /** No collector, not even this cluster's, takes a link to a file for a use of that file. */
    private void checkLinkTarget(String file) {
        if (LocalStorage.findPath(file).filter(Files::isSymbolicLink).isPresent()) {
            String target = new RealLocations().resolveDirectory(file);
            if (!claims.listAllOwners(IcebergLocations.getParent(target)).isEmpty()) {
                throw new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "%s is a symbolic link to %s, which is in claimed storage and may be deleted. Name the target instead, or copy the rows with CREATE TABLE AS or INSERT"
                                .formatted(file, target));
            }
        }
    }

    private void checkDirectories(Set<String> directories) {
        claims.findForeignDirectory(directories).ifPresent(directory -> {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "The files are in %s, which another cluster has claimed, so it may delete them. Copy the rows with CREATE TABLE AS or INSERT instead. If that claim is an earlier one of this cluster, or of a cluster with the same catalogs, run 'bobbin warehouse claim --join'"
                            .formatted(directory));
        });
    }
}
