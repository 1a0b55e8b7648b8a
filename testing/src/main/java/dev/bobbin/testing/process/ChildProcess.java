package dev.bobbin.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A process whose output goes to a file. Closing it kills it. */
public final class ChildProcess implements AutoCloseable {
    public static final String PYTHON_PROPERTY = "python.executable";

    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(10);

    private final Process process;
    private final Path outputFile;

    public ChildProcess(Path directory, Map<String, String> environment, List<String> command) throws IOException {
        outputFile = Files.createTempFile(
                directory, Path.of(command.getFirst()).getFileName().toString(), ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        builder.environment().putAll(environment);
        process = builder.start();
    }

    /** Starts a script of the test resources with the interpreter in the system property {@code python.executable}. */
    public static ChildProcess startPython(Path directory, String script, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty(PYTHON_PROPERTY),
                Path.of("src/test/resources/python", script).toAbsolutePath().toString()));
        command.addAll(List.of(arguments));
        return new ChildProcess(directory, Map.of(), command);
    }

    /** Starts the command line from the test's class path. */
    public static ChildProcess startBobbin(Path directory, Map<String, String> environment, String... arguments)
            throws IOException {
        return startJava(
                directory,
                environment,
                List.of("-cp", System.getProperty("java.class.path"), "dev.bobbin.cli.Main"),
                arguments);
    }

    public static ChildProcess startJava(
            Path directory, Map<String, String> environment, List<String> program, String... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        command.addAll(program);
        command.addAll(List.of(arguments));
        return new ChildProcess(directory, environment, command);
    }

    public long getPid() {
        return process.pid();
    }

    public void writeInput(String text) throws IOException {
        process.getOutputStream().write(text.getBytes(UTF_8));
    }

    /** Closes standard input, waits for the exit, checks its code and returns the output. */
    public String awaitExit(int expectedExitCode) throws IOException, InterruptedException {
        process.getOutputStream().close();
        boolean exited = process.waitFor(EXIT_TIMEOUT);
        String output = Files.readString(outputFile);
        if (!exited || process.exitValue() != expectedExitCode) {
            throw new IOException(
                    "Expected exit code %d from %s; output: %s".formatted(expectedExitCode, process, output));
        }
        return output;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
