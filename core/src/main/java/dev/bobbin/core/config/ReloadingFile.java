package dev.bobbin.core.config;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The parsed content of an operator's file, which a background thread reads again twice a second. {@link #get} never waits
 * for the disk. A missing or invalid file keeps the previous content, and so does one that is still being written.
 */
public final class ReloadingFile<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingFile.class);
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    /** A redirection empties the file until its generator writes, so an empty text must last for 30 s. */
    private static final int EMPTY_TEXT_READ_COUNT = 60;

    private final Path file;
    private final Function<String, T> parser;
    private volatile T content;

    // Only reload() accesses these fields.
    private String text;
    private String latestText = "";
    private long latestTextReadCount;
    private String problem = "";

    ReloadingFile(Path file, Function<String, T> parser) throws IOException {
        this.file = file;
        this.parser = parser;
        text = readText(file);
        content = parser.apply(text);
    }

    /**
     * @param parser throws a {@link RuntimeException} for invalid text
     * @throws ConfigurationException if the file that {@code key} names is missing or invalid now
     */
    public static <T> ReloadingFile<T> open(
            ConfigKey<Path> key, Configuration configuration, Function<String, T> parser) {
        Path file = configuration.get(key);
        try {
            ReloadingFile<T> opened = new ReloadingFile<>(file, parser);
            scheduleReload(new WeakReference<>(opened));
            return opened;
        } catch (IOException | RuntimeException e) {
            throw new ConfigurationException("Invalid %s %s: %s".formatted(key.name(), file, describeProblem(e)));
        }
    }

    @Override
    public T get() {
        return content;
    }

    /** The reloads end when the object is unreachable. */
    private static void scheduleReload(WeakReference<? extends ReloadingFile<?>> reference) {
        DELAYED_EXECUTOR.execute(() -> {
            ReloadingFile<?> target = reference.get();
            if (target != null) {
                target.reload();
                scheduleReload(reference);
            }
        });
    }

    void reload() {
        try {
            String newText = readText(file);
            latestTextReadCount = newText.equals(latestText) ? latestTextReadCount + 1 : 1;
            latestText = newText;
            if (!newText.equals(text) && latestTextReadCount >= (newText.isEmpty() ? EMPTY_TEXT_READ_COUNT : 2)) {
                content = parser.apply(newText);
                text = newText;
                LOG.info("Reloaded {}", file);
            }
            problem = "";
        } catch (IOException | RuntimeException e) {
            if (!describeProblem(e).equals(problem)) {
                problem = describeProblem(e);
                LOG.error("Keeping the previous content of {}: {}", file, problem);
            }
        }
    }

    /** Some editors begin a file with a byte order mark. */
    private static String readText(Path file) throws IOException {
        return CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file));
    }

    private static String describeProblem(Exception exception) {
        return (exception instanceof IOException ? exception.toString() : String.valueOf(exception.getMessage()))
                .replace('\n', ' ');
    }
}
