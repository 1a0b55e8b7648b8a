package dev.bobbin.cli.sql;

import dev.bobbin.cli.support.CommandException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from the terminal, with editing and history. Ctrl-C cancels a query, and Ctrl-D exits. */
final class InteractiveShell {
    private static final Set<String> EXIT_COMMANDS = Set.of("exit", "quit");

    private final SqlSession session;
    private final ResultPrinter.Format format;
    private final Path historyFile;

    InteractiveShell(SqlSession session, ResultPrinter.Format format, Path historyFile) {
        this.session = session;
        this.format = format;
        this.historyFile = historyFile;
    }

    void run() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(InteractiveShell::parseLine)
                    .variable(LineReader.HISTORY_FILE, historyFile)
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .build();
            terminal.handle(Terminal.Signal.INT, _ -> session.cancel());
            terminal.writer().println("End a statement with a semicolon. Ctrl-C cancels a query, and Ctrl-D exits.");
            for (String line = readLine(reader); !isExitCommand(line); line = readLine(reader)) {
                executeAll(line, terminal);
            }
        }
    }

    private String readLine(LineReader reader) {
        try {
            return reader.readLine(
                    "bobbin" + session.findSchema().map(schema -> ":" + schema).orElse("") + "> ");
        } catch (UserInterruptException lineDiscarded) {
            return "";
        } catch (EndOfFileException inputClosed) {
            return "exit";
        }
    }

    private void executeAll(String line, Terminal terminal) {
        session.resetCancellation();
        try {
            for (String sql : StatementSplitter.split(line).statements()) {
                new ResultPrinter(format, terminal.writer(), new ProgressLine(System.err, true)).execute(session, sql);
            }
        } catch (CommandException e) {
            terminal.writer().println("error: " + e.getMessage());
        }
    }

    /** Makes the reader ask for another line until the statement ends. */
    private static ParsedLine parseLine(String line, int cursor, Parser.ParseContext context) {
        if (context == Parser.ParseContext.ACCEPT_LINE
                && !isExitCommand(line)
                && !StatementSplitter.split(line).remainder().isEmpty()) {
            throw new EOFError(-1, -1, "The statement has no semicolon");
        }
        return new DefaultParser().escapeChars(null).parse(line, cursor, Parser.ParseContext.COMPLETE);
    }

    private static boolean isExitCommand(String line) {
        return EXIT_COMMANDS.contains(line.replace(";", "").strip().toLowerCase(Locale.ROOT));
    }
}
