package dev.bobbin.connectors.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Text files that have a plausible wrong reading give the right rows or an error, and ordinary files that resemble them need no
 * declaration. In the cases, {@code ~} is a line break, {@code >} a tab and {@code ^} a byte order mark.
 */
class TextMisreadTest extends TextTableFixture {
    /** The late values of these tests lie beyond the bytes that inference searches. */
    @Override
    Catalog createCatalog() {
        return new FilesCatalog(
                "files",
                new LocalStorage(),
                root.toString(),
                new FooterCache(),
                MountChecks.NONE,
                true,
                new LargeTableSettings(null, LargeTableSettings.DEFAULT.maxFooterCount(), 0));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            a.csv | id,amount,discount~1,900,5~2,1,250, | line 3: the row has 4 cells
            a.csv | id,amount,discount~2,1,250,~1,900,5 | line 3: the row has 3 cells
            a.csv | id,amount,discount,~1,900,5,~2,250, | line 3: the row has 3 cells
            a.csv | id,amount,discount~1,900,5,~2,1,250,, | line 3: the row has 5 cells
            a.csv | x,2024-01-01T10:00:03Z~y,2024-01-01T10:00:04Z | line 1: expected a header
            a.csv | Ann;13.01.2024~Bob;14.01.2024 | line 1: expected a header
            a.csv | Ann;x;32,50~Bob;y;7,25~Cy;z;1 ~Di;z;-2,5 | line 1: expected a header
            a.csv | name,2023,2024~x,5,2000 | line 1: expected a header
            a.csv | N3,2000~N4,150 | line 1: expected a header
            a.csv | x,f47ac10b-58cc-4372-a567-0e02b2c3d479~y,9b1deb4d-3b7d-4bad-9bdd-2b0d7b3dcb6d | line 1: expected a header
            a.csv | Ann,ann@example.org~Bob,bob@example.com | line 1: expected a header
            a.csv | # exported 2024-01-01, by Ann~city,count~x,1 | line 1: expected a header
            a.csv | depot>city, state~D1>Austin, TX | line 1: the delimiter may be ',' or '\\t'
            a.csv | depot;city, state, zip~D1;Austin, TX, 1 | line 1: the delimiter may be ',' or ';'
            a.csv | tags~~a|b~c|d~e|f | line 3: this row or the one above
            a.csv | Depots~~Name;City~A;Leeds~B;York | line 3: this row or the one above may be the header; set skipRows
            a.csv | Order,,Amount,~id,day,net,tax~1,2024-01-01,5,1 | line 2: cell 2 has a value, but the header [Order, , Amount, ] has no name for it; name it, or set skipRows
            a.csv | ^a,b~1,2~^a,b~3,4 | line 3: the row starts with a byte order mark
            a.csv | a,b~1,2~A,B | line 3: the header is repeated
            a.csv | name,city~Anna,York~Bob,Leeds~Name,City | line 4: the header is repeated
            a.csv | a,b~c,d~a,b | line 3: the header is repeated
            a.csv | a,b,c,,~1,2,3,,~4,, | line 3: the row has 3 cells
            a.csv | NA,13.01.2024~5,14.01.2024~6,15.01.2024 | line 1: expected a header
            a.csv | id~9~id~100 | line 3: the header is repeated
            a.csv | name~Ann~name~Bob | line 3: the header is repeated
            a.tsv | id>size~1>"wide~2>tall" | line 2: a value starts with a quote
            a.csv | id,text~1,"a \\"b\\" c" | line 2: cell 2 has text after its closing quote; a quote in a value must be doubled
            a.jsonl | {"c":"x\\ud83d"} | line 1: a string in column c has an unpaired surrogate
            """)
    void namesTheCause(String name, String text, String expectedMessage) throws IOException {
        Path file = writeFile(name, expandText(text));
        assertThatThrownBy(this::readRows).hasMessageContaining(file + ", " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            a.csv | a,b~1,2,~3,, | a bigint, b bigint | 1,2~3,NULL
            a.csv | a,b,~1,2,~3,4 | a bigint, b bigint | 1,2~3,4
            a.csv | id,2023,2024~7,5,6 | id bigint, 2023 bigint, 2024 bigint | 7,5,6
            a.csv | col1,q2~value1,7 | col1 varchar, q2 bigint | value1,7
            a.csv | # id,amount~1,5~2,6 | # id bigint, amount bigint | 1,5~2,6
            a.tsv | depot>city, state~D1>Austin, TX | depot varchar, city, state varchar | D1,Austin, TX
            a.csv | a;b, c;d~1;x, y;2 | a bigint, b, c varchar, d bigint | 1,x, y,2
            a.csv | a,b,c|d~1,2,x|y | a bigint, b bigint, c|d varchar | 1,2,x|y
            a.csv | a,"b;c"~1,"x;y" | a bigint, b;c varchar | 1,x;y
            a.csv | a,>b~1,>2 | a bigint, b bigint | 1,2
            a.csv | Depot report~~name;city~Ann;Leeds | name varchar, city varchar | Ann,Leeds
            a.csv | word~apple~word | word varchar | apple~word
            a.tsv | id>note~1>"x~y" | id bigint, note varchar | 1,x~y
            a.csv | c~~1~~~ | c bigint | NULL~1~NULL~NULL
            a.csv | c~250~250.0~250.10~8.5 | c varchar | 250~250.0~250.10~8.5
            a.csv | price,ratio~"12,50",0.125~"7,00",1.250 | price varchar, ratio double | 12,50,0.125~7,00,1.25
            a.csv | n,total~1.234,"1,250" | n double, total varchar | 1.234,1,250
            a.csv | n,a,b~1,"",~"",x," "~,"", | n bigint, a varchar, b varchar | 1,,NULL~NULL,x, ~NULL,,NULL
            a.csv | c~10.50~0~0.00~9.5 | c double | 10.5~0.0~0.0~9.5
            a.csv | a;b~1.234;x~0.125;y | a double, b varchar | 1.234,x~0.125,y
            a.csv | n~1950~950~1.234 | n double | 1950.0~950.0~1.234
            a.csv | id,20ft~1,12t~2,11t | id bigint, 20ft varchar | 1,12t~2,11t
            a.csv | depot,08:00~A,00:12~B,00:10 | depot varchar, 08:00 varchar | A,00:12~B,00:10
            a.csv | #code,weight~A,NA~B,3~C,4 | #code varchar, weight varchar | A,NA~B,3~C,4
            a.csv | a,b~A,B~B,C | a varchar, b varchar | A,B~B,C
            a.csv | a,b,,~1,x,,~2, | a bigint, b varchar | 1,x~2,NULL
            a.csv | Depots~~name;city~A;Leeds~B;York | name varchar, city varchar | A,Leeds~B,York
            a.csv | Depots;~;~Name;City~A;Leeds~B;York | name varchar, city varchar | A,Leeds~B,York
            a.csv | c~""~~x | c varchar | ~NULL~x
            a.csv | "a","b"~"x",""~"y","1" | a varchar, b bigint | x,NULL~y,1
            """)
    void readsTheRightRows(String name, String text, String expectedColumns, String expectedRows) throws IOException {
        writeFile(name, expandText(text));
        assertThat(describeColumns()).isEqualTo(expectedColumns);
        assertThat(formatRows().replace('\n', '~')).isEqualTo(expectedRows);
    }

    @Test
    void keepsLeadingAndTrailingNullsOfOneColumnWithoutAHeader() throws IOException {
        writeFile("_schema.json", "{\"header\": false, \"columns\": {\"c\": \"bigint\"}}");
        writeFile("a.csv", "\n1\n\n");
        assertThat(formatRows()).isEqualTo("NULL~1~NULL");
    }

    @Test
    void refusesADelimiterTieWithoutAHeader() throws IOException {
        writeFile("_schema.json", "{\"header\": false, \"columns\": {\"a\": \"varchar\", \"b\": \"varchar\"}}");
        writeFile("a.csv", "Ann;12,50\nBob;13,75\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("the delimiter may be ',' or ';'");
    }

    @Test
    void detectsTheDelimiterBelowALongPreamble() throws IOException {
        writeFile("_schema.json", "{\"skipRows\": 3000}");
        writeFile("a.csv", ("x".repeat(99) + "\n").repeat(3000) + "a;b\n1;2\n");
        assertThat(describeColumns()).isEqualTo("a bigint, b bigint");
    }

    @Test
    void refusesAHeaderThatSharesNoNameWithTheOtherFiles() throws IOException {
        writeFile("p=1/a.csv", "name,amount\nAnn,5\n");
        Path file = writeFile("p=2/a.csv", "Bob,York\nCy,Leeds\n");
        assertThatThrownBy(this::describeColumns).hasMessageContainingAll(file.toString(), "shares too few names");

        writeFile("p=1/b.csv", "name,note\nDi,x\n");
        writeFile("p=1/c.csv", "note\ny\n");
        assertThat(describeColumns()).isEqualTo("name varchar, amount bigint, note varchar, p bigint");
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file.toString(), "shares too few names");
        Table table = Scans.getTable(Scans.createFilesCatalog(root), "s", "t");
        Expression filter = TestPredicates.compare(Operators.EQUAL, 3, SimpleType.BIGINT, Value.of(1));
        assertThat(table.listSplits(table.getColumns(), filter)).hasSize(3);

        writeFile("_schema.json", "{\"header\": true}");
        assertThat(readRows()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            a.csv | 1, | 1,9
            a.csv | 1, | 1,2024-01-31
            a.csv | 1,250 | 1,250.00
            a.csv | 1,250 | 1,1.000
            a.csv | 1,250 | 1,1.5e3
            a.csv | 1,2024-01-31 10:00:00 | 1,2024-01-31
            a.jsonl | {"c":null} | {"c":9}
            a.jsonl | {"c":[]} | {"c":[9]}
            a.jsonl | {"c":{}} | {"c":{"d":9}}
            a.jsonl | {"c":{"d":null}} | {"c":{"d":true}}
            a.jsonl | {"c":250} | {"c":"7"}
            a.jsonl | {"c":true} | {"c":"false"}
            """)
    void refusesALateValueThatWouldHaveChangedTheType(String name, String line, String lastLine) throws IOException {
        Path file = writeLateValue(name, line, lastLine);
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file + ", line 50002", "_schema.json");
        writeFile("_schema.json", "{\"columns\": {\"c\": \"varchar\"}}");
        assertThat(Value.isNull(readRows().getLast().getLast())).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " | ", quoteCharacter = '`', textBlock = """
            a.csv | 1, | 1,late | 1,late
            a.csv | 1,unknown | 1,12 | 1,12
            a.csv | 1, | 1,01234 | 1,01234
            a.csv | 1,250 | 1,7.0 | 1,7
            a.csv | 1,250 | 1,1e+05 | 1,100000
            a.csv | 1, | 1,late~2,4711 | 1,late~2,4711
            a.jsonl | {"c":null} | {"c":"9"} | 9
            a.jsonl | {"c":{}} | {"c":{}} | {}
            a.jsonl | {"c":null} | {"c":"late"}~{"c":4711} | late~4711
            """)
    void acceptsALateValueThatKeepsItsMeaning(String name, String line, String lastLine, String expectedRow)
            throws IOException {
        writeLateValue(name, line, lastLine);
        assertThat(formatRows()).endsWith("~" + expectedRow);
    }

    @Test
    void readsEveryGzipMemberOrFails() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write("{\"id\": 1}\n".repeat(1000).getBytes(UTF_8));
        }
        byte[] member = compressed.toByteArray();
        Path file = writeFile("a.jsonl.gz", "");
        Files.write(file, Bytes.concat(member, member, new byte[512], member, new byte[9], "\r\n".getBytes(UTF_8)));
        assertThat(readRows()).hasSize(3000);

        byte[] damaged = member.clone();
        damaged[0] ^= 1;
        for (byte[] suffix : List.of(damaged, Arrays.copyOf(member, 1), Arrays.copyOf(member, 6))) {
            Files.write(file, Bytes.concat(member, suffix));
            assertThatThrownBy(this::readRows).hasMessageContaining(file + " is truncated or not in gzip format");
        }
    }

    private Path writeLateValue(String name, String line, String lastLine) throws IOException {
        return writeFile(
                name,
                (name.endsWith(".csv") ? "id,c" : line) + "\n" + (line + "\n").repeat(50_000) + expandText(lastLine));
    }

    private static String expandText(String text) {
        return text.replace('~', '\n').replace('>', '\t').replace('^', '\uFEFF');
    }

    @Test
    void readsALateNumberThatPrecedesTheTextOfItsColumn() throws IOException {
        writeFile("a.csv", "id,note\n" + "1,\n".repeat(50_000) + "2,4711\n3,late\n");
        assertThat(formatRows()).endsWith("2,4711~3,late");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n/a~9~10",
                "9~n/a",
                "7,25~1250,5",
                "31.12.2023~19.04.2024",
                "10:30~9:15",
                "2024-01-01T10:00:00+02:00~2024-01-01T09:00:00Z"
            })
    void refusesLateValuesThatWouldBeOrderedAsText(String values) throws IOException {
        writeFile("a.csv", "id;note\n" + "1;\n".repeat(50_000) + "2;" + values.replace("~", "\n2;") + "\n");
        assertThatThrownBy(this::readRows).hasMessageContainingAll("column note", "_schema.json");
    }

    /** The rows have 19,000,000 null fields in 70 kB. */
    @Test
    @ExpectedFailure("null-struct-sample-restarts-leaders")
    void boundsTheHeapOfASampleOfNullStructs() throws IOException {
        String struct =
                IntStream.range(0, 1900).mapToObj("\"f%d\": 1"::formatted).collect(Collectors.joining(",", "{", "}"));
        writeFile(
                "a.jsonl", "{\"v\": [" + struct + "]}\n" + ("{\"v\": [" + "null,".repeat(1999) + "null]}\n").repeat(5));
        Table table = Scans.getTable(createCatalog(), "s", "t");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getTotalThreadAllocatedBytes();
        assertThat(table.getSample(table.getColumns()).rowCount()).isEqualTo(6);
        assertThat(threads.getTotalThreadAllocatedBytes() - startBytes).isLessThan(128 << 20);
    }

    @Test
    void readsLateTextThatBeginsWithANumber() throws IOException {
        writeFile("a.csv", "id,note\n" + "1,\n".repeat(50_000) + "2,3 days\n3,12 Main\n");
        assertThat(formatRows()).endsWith("2,3 days~3,12 Main");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2024-01-01T10:00:00Z~2024-01-02T09:00:00Z", "10:30~09:15", "2024/04/19~2024/11/25"})
    void readsLateValuesWhoseOrderAsTextIsRight(String values) throws IOException {
        writeFile("a.csv", "id,note\n" + "1,\n".repeat(50_000) + "2," + values.replace("~", "\n2,") + "\n");
        assertThat(formatRows()).endsWith("2," + values.replace("~", "~2,"));
    }
}
