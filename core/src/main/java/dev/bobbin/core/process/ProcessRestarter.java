package dev.bobbin.core.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a JVM whose heap is exhausted with a new one, through {@code execve}. The process keeps its ID, its command line and its
 * standard streams, so it needs no supervisor. The constructor prepares the call, which then needs no heap.
 */
public final class ProcessRestarter {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessRestarter.class);

    /** The status of {@code -XX:+ExitOnOutOfMemoryError}. */
    private static final int EXIT_STATUS = 3;

    private static final String STATE_VARIABLE = "BOBBIN_RESTART_STATE";
    private static final String STATE_PREFIX = STATE_VARIABLE + "=";
    /** Half of Linux's limit on one environment variable. */
    private static final int STATE_BUFFER_BYTES = 64 << 10;

    private static final byte[] RESTART_LINE =
            "Restarting due to java.lang.OutOfMemoryError: the heap was exhausted\n".getBytes(ISO_8859_1);
    private static final byte[] EXIT_LINE =
            "Terminating due to java.lang.OutOfMemoryError: the heap was exhausted\n".getBytes(ISO_8859_1);

    /** The same number on every architecture. The C library has a function for it only since glibc 2.34. */
    private static final long SYS_CLOSE_RANGE = 436;

    private static final long CLOSE_RANGE_UNSHARE = 2;
    private static final long CLOSE_RANGE_CLOEXEC = 4;
    private static final int FIRST_NONSTANDARD_DESCRIPTOR = 3;

    private static final int SIGTERM = 15;
    private static final long SIG_DFL = 0;
    private static final long SIG_IGN = 1;
    private static final int SA_RESETHAND = 0x80000000;

    /** The size of {@code struct sigaction} on x86-64 and AArch64. Its first field is the handler. */
    private static final int SIGACTION_BYTES = 152;

    private static final int SIGACTION_FLAGS_OFFSET = 136;

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment stateVariable = arena.allocate(STATE_BUFFER_BYTES);
    private final MemorySegment javaPath = arena.allocateFrom(
            Path.of(System.getProperty("java.home"), "bin", "java").toString());
    private final MethodHandle syscall = linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    private final MethodHandle execve =
            linkFunction("execve", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
    private final MethodHandle signal = linkFunction("signal", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG));
    private final Runtime runtime = Runtime.getRuntime();
    private MemorySegment arguments = MemorySegment.NULL;
    private MemorySegment environment = MemorySegment.NULL;
    private volatile boolean enabled;
    private volatile boolean detectsSigterm;

    @SuppressWarnings("UnusedVariable")
    private byte @Nullable [] reserve;

    /** @param reserveBytes heap that is held until it is needed to create the state */
    public ProcessRestarter(int reserveBytes) {
        reserve = new byte[reserveBytes];
        try {
            writeState(ProcessRestarter::getInheritedState);
            arguments = createPointerArray(readStrings("cmdline"));
            List<MemorySegment> variables = readStrings("environ");
            variables.removeIf(variable -> variable.getString(0).startsWith(STATE_PREFIX));
            variables.add(stateVariable);
            environment = createPointerArray(variables);
            // This call has no effect. It links the call sites, and shows whether the kernel has close_range.
            enabled = executeProgram(Integer.MAX_VALUE, CLOSE_RANGE_CLOEXEC, arena.allocateFrom(""));
        } catch (Throwable e) {
            LOG.warn("Cannot prepare the restart of this process", e);
        }
        if (!enabled) {
            LOG.warn("This process will exit if its heap is exhausted. A restart needs close_range of Linux 5.11");
        }
    }

    /** Returns the state that the previous JVM of this process passed to {@link #restartProcess}, or an empty string. */
    public static String getInheritedState() {
        return System.getenv().getOrDefault(STATE_VARIABLE, "");
    }

    /**
     * Makes {@link #restartProcess} exit after a SIGTERM, which the JVM drops if it has no heap for the handler's thread. The kernel records
     * the signal by resetting its handler, so a second one kills the process if it precedes {@link #disableRestart}.
     */
    public void enableSigtermDetection() {
        MethodHandle sigaction = linkFunction("sigaction", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
        MemorySegment action = arena.allocate(SIGACTION_BYTES, Long.BYTES);
        try {
            // There is no signal 0, so this call only links the call site.
            var _ = replaceSignalHandler(0, SIG_DFL);
            int _ = (int) sigaction.invokeExact(SIGTERM, MemorySegment.NULL, action);
            long handler = action.get(JAVA_LONG, 0);
            if (handler != SIG_DFL && handler != SIG_IGN) {
                action.set(
                        JAVA_INT, SIGACTION_FLAGS_OFFSET, action.get(JAVA_INT, SIGACTION_FLAGS_OFFSET) | SA_RESETHAND);
                detectsSigterm = (int) sigaction.invokeExact(SIGTERM, action, MemorySegment.NULL) == 0;
            }
        } catch (Throwable e) {
            LOG.warn("Cannot detect a SIGTERM that arrives in a full heap", e);
        }
    }

    /** Called when the process begins to stop. Makes {@link #restartProcess} exit, so that the request to stop is not lost. */
    public void disableRestart() {
        enabled = false;
        if (detectsSigterm) {
            var _ = replaceSignalHandler(SIGTERM, SIG_IGN);
        }
    }

    /**
     * Never returns. The process exits if it cannot restart.
     *
     * @param state ASCII text of up to 60 KB. If it cannot be created, the last one of {@link #writeState} or the inherited one is passed on.
     */
    public void restartProcess(Supplier<String> state) {
        reserve = null;
        try {
            writeState(state);
            // From this call on, the kernel itself ends the process at a SIGTERM.
            boolean receivedSigterm = detectsSigterm && replaceSignalHandler(SIGTERM, SIG_DFL) == SIG_DFL;
            if (enabled && !receivedSigterm) {
                printLine(RESTART_LINE);
                // A private descriptor table keeps out the files that other threads open meanwhile.
                var _ = executeProgram(
                        FIRST_NONSTANDARD_DESCRIPTOR, CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC, javaPath);
            }
            printLine(EXIT_LINE);
        } catch (Throwable e) {
            LOG.error("Cannot restart this process", e);
        } finally {
            runtime.halt(EXIT_STATUS);
        }
    }

    /** Keeps {@code state} outside the heap. Only the thread that calls {@link #restartProcess} may call this. */
    public void writeState(Supplier<String> state) {
        try {
            stateVariable.setString(0, STATE_PREFIX + state.get());
        } catch (OutOfMemoryError | RuntimeException | LinkageError _) {
            // The restart matters more than its state.
        }
    }

    /** Returns the previous handler. */
    private long replaceSignalHandler(int signalNumber, long handler) {
        try {
            return (long) signal.invokeExact(signalNumber, handler);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot replace the handler of signal " + signalNumber, e);
        }
    }

    /** Returns only if a call fails, and then whether {@code close_range} has succeeded. */
    private boolean executeProgram(long firstDescriptor, long closeFlags, MemorySegment path) throws Throwable {
        if ((long) syscall.invokeExact(SYS_CLOSE_RANGE, firstDescriptor, (long) Integer.MAX_VALUE, closeFlags) != 0) {
            return false;
        }
        int _ = (int) execve.invokeExact(path, arguments, environment);
        return true;
    }

    /** Copies the NUL-terminated strings of a file in {@code /proc/self} byte for byte. */
    private List<MemorySegment> readStrings(String fileName) throws IOException {
        List<MemorySegment> strings = new ArrayList<>();
        for (String text : Splitter.on('\0').split(Files.readString(Path.of("/proc/self", fileName), ISO_8859_1))) {
            strings.add(arena.allocateFrom(text, ISO_8859_1));
        }
        strings.removeLast();
        return strings;
    }

    private MemorySegment createPointerArray(List<MemorySegment> strings) {
        MemorySegment pointers = arena.allocate(ADDRESS, strings.size() + 1L);
        for (int index = 0; index < strings.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, strings.get(index));
        }
        return pointers;
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    private static void printLine(byte[] line) {
        System.err.write(line, 0, line.length);
        System.err.flush();
    }
}
