package dev.bobbin.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A record in the gateway's data directory, which a restart needs while the store is down. */
public final class LocalStateFile<T extends Record> {
    private static final Logger LOG = LoggerFactory.getLogger(LocalStateFile.class);

    private final Path file;
    private final Class<T> type;

    public LocalStateFile(Path file, Class<T> type) {
        this.file = file.toAbsolutePath();
        this.type = type;
    }

    public boolean exists() {
        return Files.exists(file);
    }

    /** Returns empty if the file is missing or unreadable. */
    public Optional<T> readValue() {
        if (!exists()) {
            return Optional.empty();
        }
        try {
            return Optional.of(StoredJson.decode(Files.readString(file), type, file.toString()));
        } catch (IOException | CorruptRecordException e) {
            LOG.warn("Ignoring the unreadable file {}", file, e);
            return Optional.empty();
        }
    }

    /** Replaces the file atomically. It is on disk when this returns. */
    public synchronized void writeValue(T value) {
        try {
            Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
            Files.createDirectories(file.getParent());
            Files.writeString(
                    temporary,
                    StoredJson.encode(value),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            H2Migration.renameDurably(temporary, file);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + file, e);
        }
    }
}
