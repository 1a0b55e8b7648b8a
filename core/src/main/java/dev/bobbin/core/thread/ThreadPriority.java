package dev.bobbin.core.thread;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.bobbin.core.io.NativeFunctions;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** Gives a thread Linux's {@code SCHED_IDLE} policy, under which any other thread that wakes preempts it. It does nothing on macOS. */
public final class ThreadPriority {
    private static final int SCHED_IDLE = 5;
    private static final int CURRENT_THREAD_ID = 0;

    /** A {@code sched_param} with the static priority 0. */
    private static final MemorySegment PARAMETERS = Arena.global().allocate(JAVA_INT);

    private static final MethodHandle SCHED_SETSCHEDULER =
            NativeFunctions.linkFunction("sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));
    private static final ThreadLocal<Boolean> LOWERED = ThreadLocal.withInitial(() -> false);

    /** Its thread starts before any is lowered. */
    private static final ScheduledThreadPoolExecutor LAUNCHER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("thread-launcher").daemon().factory());

    static {
        LAUNCHER.prestartCoreThread();
    }

    private ThreadPriority() {}

    /** Cannot be undone, and applies to the threads that the current one starts. */
    public static void lowerCurrentThread() {
        LOWERED.set(true);
        try {
            SCHED_SETSCHEDULER.invokeExact(CURRENT_THREAD_ID, SCHED_IDLE, PARAMETERS);
        } catch (Throwable e) {
            throw new LinkageError("Cannot call sched_setscheduler", e);
        }
    }

    /** Runs the brief {@code action} on the current thread, or asynchronously on another if this one is lowered. */
    static void runAtNormalPriority(Runnable action) {
        if (LOWERED.get()) {
            LAUNCHER.execute(action);
        } else {
            action.run();
        }
    }
}
