package dev.bobbin.cli.sql;

import dev.bobbin.cli.support.CommandException;
import dev.bobbin.cli.support.TextTable;
import dev.bobbin.http.Json;
import io.trino.client.Column;
import io.trino.client.QueryStatusInfo;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Prints one statement's rows to the output, and its progress and summary to standard error. */
final class ResultPrinter implements QueryListener {
    /** A table is aligned, and held in memory, this many rows at a time. */
    private static final int TABLE_ROW_COUNT = 10_000;

    private static final Set<String> NUMERIC_TYPES =
            Set.of("tinyint", "smallint", "integer", "bigint", "real", "double", "decimal");
    private static final CSVFormat CSV_QUOTED =
            CSVFormat.DEFAULT.builder().setQuoteMode(QuoteMode.ALL).get();

    enum Format {
        TABLE,
        CSV,
        JSON
    }

    private final Format format;
    private final PrintWriter output;
    private final ProgressLine progress;
    private final List<List<String>> tableRows = new ArrayList<>();
    private long rowCount;

    ResultPrinter(Format format, PrintWriter output, ProgressLine progress) {
        this.format = format;
        this.output = output;
        this.progress = progress;
    }

    /** Runs the statement and prints its result. */
    void execute(SqlSession session, String sql) {
        long startNanos = System.nanoTime();
        try {
            QueryStatusInfo status = session.execute(sql, this);
            progress.clear();
            finishOutput(status, (System.nanoTime() - startNanos) / 1e9);
        } finally {
            progress.clear();
            output.flush();
        }
    }

    @Override
    public void onProgress(QueryStatusInfo status) {
        flushOutput();
        if (rowCount == 0) {
            progress.update(status.getStats());
        }
    }

    @Override
    public void onWait(String reason) {
        progress.clear();
        System.err.println("Wait reason: " + reason);
    }

    @Override
    public void onRow(List<Column> columns, List<@Nullable Object> row) {
        progress.clear();
        switch (format) {
            case TABLE -> {
                tableRows.add(row.stream().map(ClientValues::toText).toList());
                if (tableRows.size() == TABLE_ROW_COUNT) {
                    printTable(columns);
                }
            }
            case CSV -> {
                if (rowCount == 0) {
                    printCsvHeader(columns);
                }
                printCsv(row);
            }
            case JSON -> printJson(columns, row);
        }
        rowCount++;
    }

    private void finishOutput(QueryStatusInfo status, double elapsedSeconds) {
        List<Column> columns = status.getColumns();
        boolean isQuery = status.getUpdateType() == null && columns != null && !columns.isEmpty();
        if (isQuery && format == Format.TABLE && (rowCount == 0 || !tableRows.isEmpty())) {
            printTable(columns);
        } else if (isQuery && format == Format.CSV && rowCount == 0) {
            printCsvHeader(columns);
        }
        flushOutput();
        status.getWarnings().forEach(warning -> System.err.println("Warning: " + warning.getMessage()));
        if (status.getUpdateType() != null) {
            System.err.println(status.getUpdateType()
                    + (status.getUpdateCount().isPresent()
                            ? ": " + formatRowCount(status.getUpdateCount().getAsLong())
                            : ""));
        } else if (format == Format.TABLE) {
            System.err.printf(
                    Locale.ROOT, "(%s, %.2f s, query %s)%n", formatRowCount(rowCount), elapsedSeconds, status.getId());
        }
    }

    /** {@link PrintWriter} throws no exception, and reports a failed write only here. */
    private void flushOutput() {
        if (output.checkError()) {
            throw new CommandException("The output is closed or cannot be written, so the result is incomplete");
        }
    }

    private static String formatRowCount(long count) {
        return count + (count == 1 ? " row" : " rows");
    }

    private void printTable(List<Column> columns) {
        output.print(TextTable.format(
                columns.stream().map(Column::getName).toList(),
                tableRows,
                index -> NUMERIC_TYPES.contains(
                        columns.get(index).getTypeSignature().getRawType())));
        tableRows.clear();
    }

    private void printCsvHeader(List<Column> columns) {
        printCsv(columns.stream().map(Column::getName).toList());
    }

    /** NULL is an empty field and the empty string is a quoted one, as in PostgreSQL. */
    private void printCsv(List<? extends @Nullable Object> row) {
        StringJoiner line = new StringJoiner(",");
        for (Object value : row) {
            String text = value == null ? "" : ClientValues.toText(value);
            line.add(value == null ? "" : (text.isEmpty() ? CSV_QUOTED : CSVFormat.DEFAULT).format(text));
        }
        output.println(line);
    }

    /** Writes the pairs one by one, because a map would drop columns that have the same name. */
    private void printJson(List<Column> columns, List<@Nullable Object> row) {
        StringJoiner object = new StringJoiner(",", "{", "}");
        for (int index = 0; index < row.size(); index++) {
            object.add(Json.MAPPER.writeValueAsString(columns.get(index).getName()) + ":"
                    + ClientValues.formatJson(row.get(index)));
        }
        output.println(object);
    }
}
