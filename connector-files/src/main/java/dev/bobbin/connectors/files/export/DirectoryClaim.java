package dev.bobbin.connectors.files.export;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file that decides which statement has created a directory. It is written once, before any data file.
 *
 * @param filesDigest identifies the staged files and their order
 */
public record DirectoryClaim(String key, int fileCount, long rowCount, String filesDigest) {
    private static final String FILE_NAME = "_bobbin_export";
    private static final String SUCCESS_FILE_NAME = "_SUCCESS";

    public static boolean isClaimFile(String name) {
        return name.equals(FILE_NAME);
    }

    /**
     * Returns false if {@code listing}, which has the claim if there is one, is that of an export whose commit has not ended.
     *
     * @throws BobbinException if a published export lacks a file
     */
    public static boolean isCompleteListing(FileStorage storage, String directory, List<FileEntry> listing) {
        String location = directory + "/" + FILE_NAME;
        DirectoryClaim claim = listing.stream()
                .filter(file -> file.location().equals(location))
                .findFirst()
                .map(file -> readClaim(storage, file))
                .orElse(null);
        if (claim == null || claim.hasAllFiles(listing)) {
            return true;
        }
        // The commit may have ended since the listing.
        if (isPublished(storage, directory) && !claim.hasAllFiles(storage.listFiles(directory))) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CHANGED,
                    "The listing of %s lacks some of the %d exported files. Run the query again or, if they were removed on purpose, delete %s"
                            .formatted(directory, claim.fileCount, location));
        }
        return false;
    }

    private boolean hasAllFiles(List<FileEntry> listing) {
        return listing.stream().filter(file -> file.location().contains(key)).count() >= fileCount;
    }

    static Optional<DirectoryClaim> findClaim(FileStorage storage, String directory) {
        return findFile(storage, directory + "/" + FILE_NAME).map(file -> readClaim(storage, file));
    }

    static boolean isPublished(FileStorage storage, String directory) {
        return findFile(storage, getSuccessLocation(directory)).isPresent();
    }

    static String getSuccessLocation(String directory) {
        return directory + "/" + SUCCESS_FILE_NAME;
    }

    static void removeClaim(FileStorage storage, String directory) {
        storage.deleteFiles(List.of(directory + "/" + FILE_NAME));
    }

    /** Returns the claim that {@code directory} has afterward. */
    DirectoryClaim tryAcquire(FileStorage storage, String directory) {
        String location = directory + "/" + FILE_NAME;
        storage.createFileIfAbsent(location, JsonMapper.shared().writeValueAsBytes(this));
        return readClaim(storage, storage.describeFile(location));
    }

    static Optional<FileEntry> findFile(FileStorage storage, String location) {
        try {
            return Optional.of(storage.describeFile(location));
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** The content never changes, but the version of a local file does when its temporary name is removed. */
    static byte[] readContent(FileStorage storage, FileEntry file) {
        try (InputStream input =
                new FileStream(storage.openFile(new FileEntry(file.location(), file.sizeBytes(), "")))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw FileStorage.createError("read", file.location(), e);
        }
    }

    private static DirectoryClaim readClaim(FileStorage storage, FileEntry file) {
        try {
            return JsonMapper.shared().readValue(readContent(storage, file), DirectoryClaim.class);
        } catch (JacksonException e) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CORRUPT, "The file %s is invalid".formatted(file.location()), e);
        }
    }
}
