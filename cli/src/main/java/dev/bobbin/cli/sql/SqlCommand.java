package dev.bobbin.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.ServerOptions;
import io.trino.client.ClientSession;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "sql",
        sortOptions = false,
        description =
                "Run SQL from the argument, a file or standard input, or open a shell. BOBBIN_PASSWORD or BOBBIN_TOKEN in the environment authenticates.")
public final class SqlCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(names = "--catalog", paramLabel = "CATALOG", description = "The default catalog.")
    @Nullable
    String catalog;

    @Option(names = "--schema", paramLabel = "SCHEMA", description = "The default schema.")
    @Nullable
    String schema;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "table (default), csv, or json (one object a line).")
    ResultPrinter.Format format = ResultPrinter.Format.TABLE;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "A file of statements.")
    @Nullable
    Path file;

    @Option(names = "--session", paramLabel = "NAME=VALUE", description = "A session property. Repeatable.")
    Map<String, String> sessionProperties = new LinkedHashMap<>();

    @Parameters(arity = "0..1", paramLabel = "SQL", description = "Statements, separated by semicolons.")
    @Nullable
    String sql;

    @Override
    @SuppressWarnings("SystemConsoleNull") // Since Java 25, System.console() is null without a terminal.
    public Integer call() throws IOException {
        if (sql != null && file != null) {
            throw new CommandException("Give either SQL or --file, not both");
        }
        ClientSession clientSession = SqlSession.createSessionBuilder(server.getServerUri(), server.getUser())
                .catalog(catalog)
                .schema(schema)
                .build();
        SqlSession session = new SqlSession(server.createHttpClient(), clientSession, sessionProperties);
        boolean terminal = System.console() != null;
        if (sql == null && file == null && terminal) {
            new InteractiveShell(session, format, Path.of(System.getProperty("user.home"), ".bobbin_history")).run();
            return ExitCode.OK;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(session::cancel, "cancel-query"));
        // System.out would hide a closed pipe.
        PrintWriter output = new PrintWriter(
                new BufferedWriter(new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8)));
        for (String statement : StatementSplitter.split(readText()).listAll()) {
            new ResultPrinter(format, output, new ProgressLine(System.err, terminal)).execute(session, statement);
        }
        return ExitCode.OK;
    }

    String readText() throws IOException {
        if (sql != null) {
            // The JVM has replaced each byte that the locale cannot decode.
            if (sql.contains("\uFFFD")) {
                throw new CommandException(
                        "The SQL argument is not valid in this locale; set LC_ALL=C.UTF-8, or use --file");
            }
            return sql;
        }
        return file != null
                ? decodeScript(Files.readAllBytes(file), file.toString())
                : decodeScript(System.in.readAllBytes(), "Standard input");
    }

    static String decodeScript(byte[] bytes, String sourceName) {
        if (!Utf8.isWellFormed(bytes)) {
            throw new CommandException(sourceName + " is not valid UTF-8");
        }
        return CharMatcher.is('\uFEFF').trimLeadingFrom(new String(bytes, UTF_8));
    }
}
