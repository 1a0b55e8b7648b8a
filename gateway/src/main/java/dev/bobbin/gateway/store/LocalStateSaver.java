package dev.bobbin.gateway.store;

import dev.bobbin.gateway.util.PeriodicTask;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a changing value to a {@link LocalStateFile} in the background, so that no request waits for the disk. */
public final class LocalStateSaver<T extends Record> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalStateSaver.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);

    private final LocalStateFile<T> file;
    private final Supplier<T> currentValue;
    private final PeriodicTask task;
    private T savedValue;

    /** @param currentValue must already return what {@code file} has */
    public LocalStateSaver(String taskName, LocalStateFile<T> file, Supplier<T> currentValue) {
        this.file = file;
        this.currentValue = currentValue;
        savedValue = currentValue.get();
        task = new PeriodicTask(taskName, INTERVAL, this::saveIfChanged).start();
    }

    private void saveIfChanged() {
        T value = currentValue.get();
        if (!value.equals(savedValue)) {
            file.writeValue(value);
            savedValue = value;
        }
    }

    @Override
    public void close() {
        task.close();
        try {
            saveIfChanged();
        } catch (UncheckedIOException e) {
            LOG.warn("The next start lacks the latest changes of a local file", e);
        }
    }
}
