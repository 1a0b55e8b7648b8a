package dev.bobbin.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.bobbin.cli.support.CommandException;
import dev.bobbin.core.thread.Polling;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A background JVM, described by the files in its directory so that any later command can find or start it. */
public final class ManagedProcess {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;

    ManagedProcess(Path directory) {
        this.directory = directory;
    }

    /** Records the command that {@link #start} runs. */
    void saveCommand(List<String> jvmOptions, Path classPathFile, List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());

        command.addAll(jvmOptions);
        command.addAll(List.of("@" + classPathFile, "dev.bobbin.cli.Main"));
        command.addAll(arguments);
        Files.write(Files.createDirectories(directory).resolve("command"), command);
    }

    Process start(Redirect input) throws IOException {
        List<String> command = new ArrayList<>(Files.readAllLines(directory.resolve("command")));
        if (Files.isExecutable(SETSID)) {
            // A process in a new session does not receive the terminal's signals.
            command.addFirst(SETSID.toString());
        }
        Files.deleteIfExists(getStartedFile());
        Files.writeString(getInodeFile(), readInode());
        ProcessBuilder builder = new ProcessBuilder(command);
        // By default glibc keeps freed memory in up to eight arenas for each core. bin/bobbin sets the same.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.redirectInput(input)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
                .redirectErrorStream(true)
                .start();
        Files.writeString(
                getStartTimeFile(), ProcessIdentity.of(process.toHandle()).startTime());
        Path pidFile = Files.writeString(directory.resolve("pid.new"), String.valueOf(process.pid()));
        Files.move(pidFile, directory.resolve("pid"), StandardCopyOption.ATOMIC_MOVE);
        return process;
    }

    public void start() throws IOException {
        start(Redirect.from(new File("/dev/null")));
    }

    /** Returns the ID of the last process that was started, whether or not it is alive. */
    public Optional<Long> findPid() {
        return findContent(directory.resolve("pid")).map(Long::parseLong);
    }

    public Optional<ProcessHandle> findHandle() {
        return findIdentity().flatMap(ProcessIdentity::findHandle);
    }

    public boolean isAlive() {
        return findIdentity().filter(ProcessIdentity::isAlive).isPresent();
    }

    public boolean hasStarted() {
        return Files.exists(getStartedFile());
    }

    /** Sends SIGKILL and waits until the process has released its files and ports. */
    public void kill() {
        killAll(List.of(this));
    }

    /** Kills the processes at the same moment, and waits for all of them. */
    public static void killAll(List<ManagedProcess> processes) {
        killAndWait(processes.stream()
                .flatMap(process -> process.findIdentity().stream())
                .toList());
    }

    /** Sends SIGTERM, and SIGKILL if the process still runs after the timeout. */
    public void stop(Duration timeout) {
        findIdentity().ifPresent(identity -> {
            identity.findHandle().ifPresent(ProcessHandle::destroy);
            if (!Polling.waitUntil(timeout, identity::hasExited)) {
                killAndWait(List.of(identity));
            }
        });
    }

    public Path getLogFile() {
        return directory.resolve("log");
    }

    Path getStartedFile() {
        return directory.resolve("started");
    }

    /** Returns the log's last error, or else its last line that is not part of a stack trace. */
    String describeExit() {
        try {
            List<String> lines = new String(Files.readAllBytes(getLogFile()), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .toList()
                    .reversed();
            String reason = lines.stream()
                    .filter(line -> line.startsWith("error: "))
                    .findFirst()
                    .or(() -> lines.stream().findFirst())
                    .orElse("no output");
            return "%s exited: %s (log: %s)"
                    .formatted(directory.getFileName(), reason.replaceFirst("^error: ", ""), getLogFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getStartTimeFile() {
        return directory.resolve("start-time");
    }

    private Path getInodeFile() {
        return directory.resolve("inode");
    }

    /** Identifies the directory. Unlike its path, this differs for a copy and stays the same after a rename. */
    private String readInode() {
        try {
            return String.valueOf(
                    Files.readAttributes(directory, BasicFileAttributes.class).fileKey());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns empty in a copy of the directory, whose files name the process of the original. */
    private Optional<ProcessIdentity> findIdentity() {
        if (findContent(getInodeFile())
                .filter(inode -> !inode.equals(readInode()))
                .isPresent()) {
            return Optional.empty();
        }
        return findPid().flatMap(pid -> findContent(getStartTimeFile()).map(time -> new ProcessIdentity(pid, time)));
    }

    static Optional<String> findContent(Path file) {
        try {
            return Optional.of(Files.readString(file).strip());
        } catch (NoSuchFileException neverStarted) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void killAndWait(List<ProcessIdentity> identities) {
        identities.forEach(identity -> identity.findHandle().ifPresent(ProcessHandle::destroyForcibly));
        for (ProcessIdentity identity : identities) {
            if (!Polling.waitUntil(KILL_TIMEOUT, identity::hasExited)) {
                throw new CommandException(
                        "Process %d still runs %d s after SIGKILL".formatted(identity.pid(), KILL_TIMEOUT.toSeconds()));
            }
        }
    }
}
