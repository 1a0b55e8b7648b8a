package dev.bobbin.core.thread;

import java.util.concurrent.Executor;

/** Keeps the threads of {@code pool} from inheriting the {@linkplain ThreadPriority low priority} of a thread that submits a task. */
public record NormalPriorityExecutor(Executor pool) implements Executor {
    @Override
    public void execute(Runnable task) {
        ThreadPriority.runAtNormalPriority(() -> pool.execute(task));
    }
}
