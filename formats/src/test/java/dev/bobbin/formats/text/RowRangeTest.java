package dev.bobbin.formats.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a file is divided into ranges, they return each of its rows once. */
class RowRangeTest {
    private static final TextOptions OPTIONS = new TextOptions(",", true, null, null, null, null, List.of(), List.of());

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"xé", "\n", "\"", "\n,", "\"\n,", "xé\"\r\n, "})
    void csvRangesReturnTheWrittenRows(String alphabet) throws IOException {
        SplittableRandom random = new SplittableRandom(alphabet.hashCode());
        for (String lineEnd : List.of("\n", "\r\n", "\r")) {
            for (List<String> names : List.of(List.of("a"), List.of("a", "b"))) {
                StringBuilder text = new StringBuilder("\uFEFF" + String.join(",", names));
                List<List<Value>> expected = new ArrayList<>();
                for (int index = 0; index < 15_000; index++) {
                    if (random.nextInt(5) == 0) {
                        text.append(lineEnd);
                        expected.addAll(Collections.nCopies(2 - names.size(), List.of(Value.NULL)));
                    }
                    List<String> cells = names.stream()
                            .map(_ -> createText(random, alphabet))
                            .toList();
                    text.append(lineEnd)
                            .append(cells.stream().map(RowRangeTest::quoteCell).collect(Collectors.joining(",")));
                    expected.add(cells.stream().<Value>map(Value::of).toList());
                }
                text.append(lineEnd.repeat(4));
                expected.addAll(Collections.nCopies(names.size() == 1 ? 3 : 0, List.of(Value.NULL)));
                assertThat(readRanges(text, names, random, (file, range) -> new CsvRecords(file, OPTIONS, range)))
                        .isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r", "\n\n"})
    void jsonRangesReturnTheWrittenRows(String lineEnd) throws IOException {
        List<String> values =
                IntStream.range(0, 15_000).mapToObj(index -> "é" + index).toList();
        String text =
                values.stream().map("{\"a\":\"%s\"}"::formatted).collect(Collectors.joining(lineEnd, "\uFEFF", ""));
        assertThat(readRanges(text, List.of("a"), new SplittableRandom(1), JsonRecords::new))
                .isEqualTo(values.stream()
                        .map(value -> List.<Value>of(Value.of(value)))
                        .toList());
    }

    @Test
    void rangeThatEndsWithARowOfDelimitersFindsTheRecordAfterIt() throws IOException {
        String start = "a,b\n" + "x,y\n".repeat(200) + ",\n";
        LocalStorage storage = new LocalStorage();
        FileEntry entry = storage.describeFile(
                Files.writeString(root.resolve("data"), start + "x,y\n").toString());
        try (TextFile file = new TextFile(storage, entry)) {
            TextOptions options = new TextOptions(",", true, null, false, null, null, List.of(), List.of());
            CsvRecords records = new CsvRecords(file, options, new RowRange(0, start.length()));
            assertThatThrownBy(() -> Iterators.size(records))
                    .hasMessageContaining("line 202: the row has only delimiters");
        }
    }

    private List<List<Value>> readRanges(
            CharSequence text,
            List<String> names,
            SplittableRandom random,
            BiFunction<TextFile, RowRange, Iterator<TextRecord>> opener)
            throws IOException {
        LocalStorage storage = new LocalStorage();
        FileEntry entry = storage.describeFile(
                Files.writeString(root.resolve("data"), text).toString());
        List<List<Value>> rows = new ArrayList<>();
        for (long start = 0; start < entry.sizeBytes(); ) {
            long end = start + 1 + random.nextInt(start < 30 || random.nextBoolean() ? 3 : 8000);
            try (TextFile file = new TextFile(storage, entry)) {
                opener.apply(file, new RowRange(start, end))
                        .forEachRemaining(row -> rows.add(names.stream()
                                .map(name -> row.findValue(TextColumn.of(name, VarcharType.VARCHAR, false))
                                        .orElseThrow())
                                .toList()));
            }
            start = end;
        }
        return rows;
    }

    /** The text is not blank, since a row of blank cells is skipped. */
    private static String createText(SplittableRandom random, String alphabet) {
        String text = random.ints(random.nextInt(1, 9), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
        return text.isBlank() ? text + "," + text : text;
    }

    /** A quote after the first character needs no quoting, which defeats a count of quotes. */
    private static String quoteCell(String cell) {
        return cell.matches("[xé][xé\"]*") ? cell : '"' + cell.replace("\"", "\"\"") + '"';
    }
}
