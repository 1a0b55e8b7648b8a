package dev.bobbin.testing.process;

import dev.bobbin.core.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A private server from Debian's PostgreSQL package. */
public final class PostgresServer implements AutoCloseable {
    private static final Path INSTALLATIONS = Path.of("/usr/lib/postgresql");

    private final Path directory;
    private final int port = LoopbackPorts.allocatePort();
    private boolean running;

    /** @param directory must be reachable by the user {@code postgres} if the test runs as root */
    public PostgresServer(Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        if (isRoot()) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        run(
                "initdb",
                "--pgdata=data",
                "--username=bobbin",
                "--auth=trust",
                "--encoding=UTF8",
                "--no-locale",
                "--no-sync");
        start();
    }

    public String getUrl() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
    }

    public void start() throws IOException, InterruptedException {
        start("");
    }

    public void start(String serverOptions) throws IOException, InterruptedException {
        run(
                "pg_ctl",
                "start",
                "--pgdata=data",
                "--log=server.log",
                "-o",
                "-p " + port + " -h 127.0.0.1 -k '' " + serverOptions);
        running = true;
    }

    /** Ends the server without a checkpoint, as a crash does. */
    public void crash() throws IOException, InterruptedException {
        run("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
        running = false;
    }

    private static boolean isRoot() {
        return System.getProperty("user.name").equals("root");
    }

    private void run(String program, String... arguments) throws IOException, InterruptedException {
        // PostgreSQL does not run as root.
        List<String> command = new ArrayList<>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
        try (Stream<Path> versions = Files.list(INSTALLATIONS)) {
            command.add(versions.max(Comparator.naturalOrder())
                    .orElseThrow()
                    .resolve("bin", program)
                    .toString());
        }
        command.addAll(List.of(arguments));
        try (ChildProcess process = new ChildProcess(directory, Map.of(), command)) {
            process.awaitExit(0);
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        if (running) {
            crash();
        }
    }
}
