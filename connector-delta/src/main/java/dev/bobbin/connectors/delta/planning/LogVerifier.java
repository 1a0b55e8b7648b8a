package dev.bobbin.connectors.delta.planning;

import static com.google.common.base.Preconditions.checkState;

import dev.bobbin.connectors.delta.kernel.LogJson;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.spi.ConnectorErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares a replayed log with what its optional files record. Writers may leave those incomplete, which shows nothing. */
record LogVerifier(DeltaLog log) {
    static final String LAST_CHECKPOINT_NAME = "_last_checkpoint";
    private static final Set<String> READ_FIELDS = Set.of("version", "numFiles", "tableSizeBytes");

    /** Fails if the last checkpoint is after {@code latestVersion}, the last one of the listing. */
    void checkLatestVersion(long latestVersion) {
        long checkpointVersion =
                readListedFile(LAST_CHECKPOINT_NAME).path("version").asLong(-1);
        // A listing is not atomic, so it can miss a concurrent commit, and have a file that was written after it.
        checkState(
                checkpointVersion <= latestVersion || hasFile(formatName(latestVersion + 1, "json")),
                "its log ends at version %s, but %s names version %s. Restore the missing log files, or delete that file to accept their loss",
                latestVersion,
                LAST_CHECKPOINT_NAME,
                checkpointVersion);
    }

    /** Fails if the checksum file of {@code version} has another number or size of files. */
    void checkFiles(long version, List<LoggedFile> files) {
        String name = formatName(version, "crc");
        JsonNode checksum = readListedFile(name);
        long sizeBytes = files.stream()
                .mapToLong(logged -> logged.file().entry().sizeBytes())
                .sum();
        long expectedCount = checksum.path("numFiles").asLong(files.size());
        long expectedBytes = checksum.path("tableSizeBytes").asLong(sizeBytes);
        checkState(
                expectedCount == files.size() && expectedBytes == sizeBytes,
                "its log has %s data files of %s bytes, but %s records %s of %s bytes. Restore the damaged log files, or delete that file to accept the log",
                files.size(),
                sizeBytes,
                name,
                expectedCount,
                expectedBytes);
    }

    private static String formatName(long version, String extension) {
        return String.format(Locale.ROOT, "%020d.%s", version, extension);
    }

    private String getLocation(String name) {
        return log.location() + "/" + DeltaLog.DIRECTORY_NAME + "/" + name;
    }

    private boolean hasFile(String name) {
        try {
            return log.storage().describeFile(getLocation(name)).sizeBytes() > 0;
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)) {
                return false;
            }
            throw e;
        }
    }

    /** Returns a missing node if the file is not listed, is no JSON, or has changed since the listing. */
    private JsonNode readListedFile(String name) {
        String location = getLocation(name);
        FileEntry file = log.logFiles().stream()
                .filter(listed -> listed.location().equals(location))
                .findFirst()
                .orElse(null);
        if (file == null) {
            return JsonMapper.shared().missingNode();
        }
        try (InputStream input = new FileStream(log.storage().openFile(file));
                JsonParser parser = LogJson.createParser(input)) {
            return JsonMapper.shared().valueToTree(LogJson.readNextObject(parser, READ_FIELDS::contains));
        } catch (JacksonException _) {
            return JsonMapper.shared().missingNode();
        } catch (BobbinException e) {
            if (e.getFailure().hasCode(ConnectorErrorCode.FILE_MISSING)
                    || e.getFailure().hasCode(ConnectorErrorCode.FILE_CHANGED)) {
                return JsonMapper.shared().missingNode();
            }
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
