package dev.bobbin.connectors.hive.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import dev.bobbin.connectors.hive.serde.LineDecoder;
import dev.bobbin.connectors.hive.serde.OlderTypes;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.text.LargeRowPermit;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.formats.text.TextFile;
import dev.bobbin.formats.text.TextLines;
import dev.bobbin.formats.text.TextScanProgress;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.scan.ColumnSource;
import dev.bobbin.spi.scan.FilteringScan;
import dev.bobbin.spi.scan.RowObjectSource;
import dev.bobbin.spi.statistics.TableSampler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Reads a file of delimited text, CSV or JSON. */
public record HiveTextReader(FileStorage storage, HiveFile file) {
    private static final int MAX_INSPECTED_LINE_COUNT = 4096;
    private static final int MAX_INSPECTED_BYTES = 4 << 20;

    /** The first rows of a file, and the row count of the whole file that their size implies. Large rows are not sampled. */
    public record Head(TableSampler.Part rows, long estimatedRowCount) {}

    private record DecodedLine(IntFunction<Value> values, TextLines.Line source) {}

    public Head inspectHead() {
        try (LargeRowPermit permit = new LargeRowPermit();
                TextFile text = new TextFile(storage, file.entry(), permit::acquire)) {
            Iterator<TextLines.Line> lines = selectDataLines(new TextLines(text, RowRange.ALL), RowRange.ALL);
            int lineCount = 0;
            for (long offset = 0;
                    lineCount < MAX_INSPECTED_LINE_COUNT && offset < MAX_INSPECTED_BYTES && lines.hasNext();
                    lineCount++) {
                offset = lines.next().offset();
            }
            RowRange inspected = new RowRange(0, text.getOffset());
            return new Head(
                    new TableSampler.Part(
                            permit.isHeld() ? 0 : lineCount,
                            column -> openRows(new TextFile(storage, file.entry()), inspected, List.of(column))),
                    Math.round(lineCount / text.getReadFraction()));
        }
    }

    BatchSource openScan(RowRange range, ScanRequest request) {
        TextFile text = new TextFile(storage, file.entry());
        if (!request.valueColumnsByFlag().isEmpty()) {
            text.omitLineNumbers();
        }
        return new FilteringScan(
                openRows(text, range, request.columns()),
                request.withProgressListener(new TextScanProgress(text, range, request.progressListener())));
    }

    private ColumnSource openRows(TextFile text, RowRange range, List<Column> columns) {
        try {
            columns.forEach(this::checkTypeChange);
            LineDecoder decoder = LineDecoder.create(
                    file.format(),
                    file.dataColumns(),
                    columns.stream().map(Column::name).collect(Collectors.toSet()));
            TextLines lines = new TextLines(text, range);
            return new RowObjectSource<>(
                    Iterators.transform(selectDataLines(lines, range), line -> {
                        int length = line.end() - line.start();
                        try {
                            return new DecodedLine(
                                    decoder.decodeLine(new String(line.data(), line.start(), length, UTF_8)), line);
                        } catch (IllegalArgumentException e) {
                            throw lines.createError(line, String.valueOf(e.getMessage()));
                        }
                    }),
                    columns,
                    column -> createAppender(lines, column),
                    text::close,
                    line -> line.source().end() - line.source().start());
        } catch (RuntimeException e) {
            text.close();
            throw e;
        }
    }

    /** The values of an unrelated older type would become NULLs. */
    private void checkTypeChange(Column column) {
        int index = file.dataColumns().indexOf(column);
        List<Type> storedTypes = file.format().storedTypes();
        if (index >= 0 && index < storedTypes.size() && !OlderTypes.canConvert(storedTypes.get(index), column.type())) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                    "Column %s is %s in the table, but %s in the partition of %s"
                            .formatted(
                                    column.name(),
                                    column.type(),
                                    storedTypes.get(index),
                                    file.entry().location()));
        }
    }

    private BiConsumer<DecodedLine, VectorBuilder> createAppender(TextLines lines, Column column) {
        Value constant = file.findConstant(column).orElse(null);
        int index = file.dataColumns().indexOf(column);
        return (line, builder) -> {
            try {
                builder.appendValue(constant != null ? constant : line.values().apply(index));
            } catch (IllegalArgumentException e) {
                throw lines.createError(line.source(), String.valueOf(e.getMessage()));
            }
        };
    }

    private Iterator<TextLines.Line> selectDataLines(TextLines lines, RowRange range) {
        var _ = Iterators.advance(lines, range.start() == 0 ? file.format().countHeaderLines() : 0);
        Deque<TextLines.Line> delayed = new ArrayDeque<>();
        Iterators.addAll(delayed, Iterators.limit(lines, file.format().countFooterLines()));
        return Iterators.transform(lines, line -> {
            delayed.addLast(line);
            return delayed.removeFirst();
        });
    }
}
