package dev.bobbin.filesystem;

import com.google.common.io.MoreFiles;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.IrregularFileException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One walk of a local directory. A walk reads each entry by its path, so it can mix two versions of a directory that is replaced
 * meanwhile, and it misses a file that moves to a part that it has already read. It therefore looks for new entries afterwards, and then
 * checks that every path still names the same file.
 */
final class LocalListing extends SimpleFileVisitor<Path> {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int MAX_REREAD_COUNT = 8;

    private record VisitedPath(Path path, @Nullable Object fileKey) {}

    private final Path root;
    private final Predicate<String> includesName;
    private final Predicate<String> ignoresFileName;
    private final DirectoryFilter filter;
    private final SequencedMap<Path, VisitedPath> visitedPaths = new LinkedHashMap<>();
    /** The paths of the previous walk that this one has not reached. Their names are not tested again, since a caller reserves memory for each. */
    private final Map<Path, VisitedPath> previousPaths;

    private final List<Path> directories = new ArrayList<>();
    private final List<FileEntry> files = new ArrayList<>();
    private boolean hasChanged;
    private @Nullable Path replacedDirectory;
    private @Nullable Path removedPath;

    private LocalListing(
            Path root,
            Predicate<String> includesName,
            Predicate<String> ignoresFileName,
            DirectoryFilter filter,
            Map<Path, VisitedPath> previousPaths) {
        this.previousPaths = previousPaths;
        this.filter = filter;
        this.root = root;
        this.includesName = includesName;
        this.ignoresFileName = ignoresFileName;
    }

    /** Walks again after a change. The last attempt accepts replaced files, but no removed path, whose rows may now be in an unlisted file. */
    static List<FileEntry> listFiles(
            Path root, Predicate<String> includesName, Predicate<String> ignoresFileName, DirectoryFilter filter)
            throws IOException {
        Map<Path, VisitedPath> previousPaths = new HashMap<>();
        for (int attempt = 1; ; attempt++) {
            LocalListing listing = new LocalListing(root, includesName, ignoresFileName, filter, previousPaths);
            listing.walkTree(root);
            listing.addNewEntries();
            // In reverse order, each directory is checked after its files.
            for (VisitedPath visited : listing.visitedPaths.sequencedValues().reversed()) {
                listing.verifyPath(visited);
            }
            if (listing.hasChanged && attempt < MAX_ATTEMPT_COUNT) {
                previousPaths = listing.visitedPaths;
                listing.directories.forEach(previousPaths::remove);
                continue;
            }
            if (listing.replacedDirectory != null) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_CHANGED,
                        "Directory %s was replaced during each of %d listings"
                                .formatted(listing.replacedDirectory, MAX_ATTEMPT_COUNT));
            }
            if (listing.removedPath != null) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_CHANGED,
                        "Directory %s changed during each of %d listings; %s was removed or renamed during the last one"
                                .formatted(root, MAX_ATTEMPT_COUNT, listing.removedPath));
            }
            listing.files.sort(Comparator.comparing(FileEntry::location));
            return listing.files;
        }
    }

    private void walkTree(Path start) throws IOException {
        Files.walkFileTree(start, EnumSet.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, this);
    }

    /**
     * Reads the directories again until none has been modified. The first pass reads all, since their times advance in ticks. The
     * limit on passes ends the loop beside a writer that keeps adding files.
     */
    private void addNewEntries() throws IOException {
        Map<Path, FileTime> modificationTimes = new HashMap<>();
        boolean isModified = true;
        for (int pass = 0; isModified && pass < MAX_REREAD_COUNT; pass++) {
            isModified = false;
            for (Path directory : List.copyOf(directories)) {
                try {
                    FileTime time = Files.getLastModifiedTime(directory);
                    if (!time.equals(modificationTimes.put(directory, time))) {
                        isModified = true;
                        walkNewEntries(directory);
                    }
                } catch (NoSuchFileException | NotDirectoryException _) {
                    recordRemoval(directory);
                }
            }
        }
    }

    private void walkNewEntries(Path directory) throws IOException {
        for (Path entry : MoreFiles.listFiles(directory)) {
            if (!visitedPaths.containsKey(entry)) {
                walkTree(entry);
            }
        }
    }

    private void verifyPath(VisitedPath visited) throws IOException {
        Path path = visited.path();
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            boolean replaced = !Objects.equals(attributes.fileKey(), visited.fileKey());
            hasChanged |= replaced;
            if (attributes.isRegularFile()) {
                files.add(new FileEntry(
                        path.toString(), attributes.size(), LocalFileVersions.readListedVersion(path, attributes)));
            } else if (replaced) {
                replacedDirectory = path;
            }
        } catch (NoSuchFileException e) {
            if (path.equals(root)) {
                throw e;
            }
            recordRemoval(path);
        }
    }

    private boolean isExcluded(Path path) {
        return !path.equals(root) && !includesName.test(path.getFileName().toString());
    }

    private boolean hasIgnoredName(Path path) {
        return !path.equals(root) && ignoresFileName.test(path.getFileName().toString());
    }

    @Override
    public FileVisitResult preVisitDirectory(Path path, BasicFileAttributes attributes) {
        if (isExcluded(path)
                || (!path.equals(root)
                        && filter.matchDirectory(root.relativize(path) + "/") == DirectoryFilter.Match.NONE)) {
            return FileVisitResult.SKIP_SUBTREE;
        }
        directories.add(path);
        visitedPaths.put(path, new VisitedPath(path, attributes.fileKey()));
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path path, BasicFileAttributes attributes) throws IOException {
        if (isExcluded(path) || (previousPaths.remove(path) == null && hasIgnoredName(path))) {
            return FileVisitResult.CONTINUE;
        }
        if (!attributes.isRegularFile()) {
            throw new IrregularFileException(path);
        }
        visitedPaths.put(path, new VisitedPath(path, attributes.fileKey()));
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path path, IOException failure) throws IOException {
        if (isExcluded(path)) {
            return FileVisitResult.CONTINUE;
        }
        if (!(failure instanceof NoSuchFileException) || path.equals(root)) {
            throw failure;
        }
        if (!hasIgnoredName(path)) {
            recordRemoval(path);
        }
        return FileVisitResult.CONTINUE;
    }

    private void recordRemoval(Path path) {
        hasChanged = true;
        removedPath = path;
    }
}
