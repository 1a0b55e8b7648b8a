package dev.bobbin.cli.local;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Names one Linux process, even after its ID has been reused. The command line cannot do that: it is empty during each
 * exec, and setsid executes the JVM at an arbitrary moment after the start.
 *
 * @param startTime the boot ID and the clock ticks from the boot to the fork, which no exec changes
 */
record ProcessIdentity(long pid, String startTime) {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private record Status(String startTime, boolean zombie, int threadCount) {}

    static ProcessIdentity of(ProcessHandle process) {
        return new ProcessIdentity(
                process.pid(), readStatus(process.pid()).map(Status::startTime).orElse("exited"));
    }

    /** Reverses {@link #format}, and returns empty for other text. */
    static Optional<ProcessIdentity> parse(String text) {
        List<String> fields = Splitter.on(' ').limit(2).splitToList(text);
        return Optional.ofNullable(Longs.tryParse(fields.getFirst()))
                .map(pid -> new ProcessIdentity(pid, fields.getLast()));
    }

    String format() {
        return pid + " " + startTime;
    }

    boolean isAlive() {
        return findStatus().filter(status -> !status.zombie()).isPresent();
    }

    /**
     * Returns whether the process has released its files and ports, which its last thread does. A zombie counts, since
     * the first process of a container may never reap it.
     */
    boolean hasExited() {
        return findStatus()
                .map(status -> status.zombie() && status.threadCount() <= 1)
                .orElse(true);
    }

    Optional<ProcessHandle> findHandle() {
        return ProcessHandle.of(pid).filter(_ -> isAlive());
    }

    private Optional<Status> findStatus() {
        return readStatus(pid).filter(status -> status.startTime().equals(startTime));
    }

    private static Optional<Status> readStatus(long pid) {
        String stat;
        try {
            stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException noSuchProcess) {
            return Optional.empty();
        }
        // The list starts at field 3 of proc_pid_stat(5), because the name in field 2 may contain spaces.
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        return Optional.of(new Status(
                readBootId() + " " + fields.get(22 - 3),
                fields.getFirst().matches("[ZX]"),
                Integer.parseInt(fields.get(20 - 3))));
    }

    private static String readBootId() {
        try {
            return Files.readString(BOOT_ID).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
