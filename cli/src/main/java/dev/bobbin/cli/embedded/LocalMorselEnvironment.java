package dev.bobbin.cli.embedded;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.bobbin.core.codec.BlockSource;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.session.Session;
import dev.bobbin.execution.task.MorselEnvironment;
import dev.bobbin.execution.task.SpillSpace;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.TextNotation;
import dev.bobbin.spi.registry.Catalogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The environment of a task that runs on a dedicated thread. */
final class LocalMorselEnvironment implements MorselEnvironment, AutoCloseable {
    private final TaskId taskId;
    private final Session session;
    private final Catalogs catalogs;
    private final LocalExchange exchange;
    private final Runnable yieldHook;
    private final Set<TextNotation> textNotations;
    private @Nullable Path spillDirectory;

    LocalMorselEnvironment(
            TaskId taskId,
            Session session,
            Catalogs catalogs,
            LocalExchange exchange,
            Runnable yieldHook,
            Set<TextNotation> textNotations) {
        this.taskId = taskId;
        this.session = session;
        this.catalogs = catalogs;
        this.exchange = exchange;
        this.yieldHook = yieldHook;
        this.textNotations = textNotations;
    }

    @Override
    public TaskId getTaskId() {
        return taskId;
    }

    @Override
    public Session getSession() {
        return session;
    }

    @Override
    public Catalogs getCatalogs() {
        return catalogs;
    }

    @Override
    public SpillSpace getSpillSpace() {
        return this::getSpillDirectory;
    }

    Path getSpillDirectory() {
        if (spillDirectory == null) {
            try {
                spillDirectory = Files.createTempDirectory("bobbin-spill");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return spillDirectory;
    }

    @Override
    public BlockSource openBlocks(ExchangeRead read, ExchangeSlice slice) {
        return exchange.open(read, slice);
    }

    @Override
    public void yieldIfNeeded() {
        yieldHook.run();
    }

    /** Nothing is retried here, and the clean-up of the failed statement follows at once. */
    @Override
    public void addFailureAction(Runnable action) {}

    @Override
    public void reportProgress(double fraction) {}

    @Override
    public void recordTextNotation(TextNotation form) {
        textNotations.add(form);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return LocalStageRunner.join(future);
    }

    @Override
    public void close() throws IOException {
        if (spillDirectory != null) {
            MoreFiles.deleteRecursively(spillDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
