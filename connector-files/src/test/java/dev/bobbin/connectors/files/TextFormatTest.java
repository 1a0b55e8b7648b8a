package dev.bobbin.connectors.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.testkit.Scans;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatTest extends TextTableFixture {
    private static final String CLEAN = "id,name,weight,day\n1,\"Smith, J\",2.5,2024-01-31\n2,,3,\n";

    static List<String> listEquivalentCsvFiles() {
        return List.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                "sep=;\nID;Name;Weight;Day\n1;Smith, J;2.5;2024-01-31\n\n2;;3;",
                "Shipments\nJanuary,,,\n\n" + CLEAN + "\n\n",
                "id\tname\tweight\tday\t\n1\tSmith, J\t2.5\t2024-01-31\t\n2\t\t3\t\t\n",
                " id , name, weight, day\n1, \"Smith, J\", 2.5 , 2024-01-31\n2, , 3, \n");
    }

    @ParameterizedTest
    @MethodSource("listEquivalentCsvFiles")
    void readsEquivalentCsvDialects(String text) throws IOException {
        writeFile("a.csv", text);
        assertThat(describeColumns()).isEqualTo("id bigint, name varchar, weight double, day date");
        assertThat(readRows())
                .containsExactly(
                        List.of(Value.of(1), Value.of("Smith, J"), Value.of(2.5), Value.of(19753)),
                        List.of(Value.of(2), Value.NULL, Value.of(3.0), Value.NULL));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.csv   | a,b~1,2~3       | line 3: expected 2 cells
            a.csv   | a,b~1,2~~3,4,5  | line 4: cell 3 has a value
            a.csv   | a,b~1,"2~3,4    | line 2:
            a.csv   | 1,x~2,y         | line 1: expected a header
            a.csv   | 2020,x~2021,y   | line 1: expected a header
            a.csv   | 01234,x~02134,y | line 1: expected a header
            a.csv   | x,2024-01-01~y,2024-01-02 | line 1: expected a header
            a.csv   | city,~Leeds,x~Porto,y | line 2: this row or the one above
            a.csv   | tags~a;b~c;d    | line 2: this row or the one above
            a.csv   | Exported,2024-01-31~city,count~x,1 | line 1: expected a header
            a.csv   | Exported by,Ann~~city,count~x,1 | line 1: expected a header
            a.csv   | Report~~count~1~2 | line 1: expected a header
            a.csv   | a,A~1,2         | line 1: the header names column a twice
            a.csv   | a,b~1,2~a,b     | line 3: the header is repeated
            a.jsonl | {"a": 1}~{"a":  | line 2: expected one JSON object
            a.jsonl | {"a": 1}~{"a":~2} | line 2: expected one JSON object
            a.jsonl | {"a": 1} {"a": 2} | line 1: expected one JSON object
            a.jsonl | {"a": 1}~{"a": 1, "a": 2} | line 2: expected one JSON object on each line: the key 'a' is repeated
            a.jsonl | {"a": {"b": 1, "b": 2}} | line 1: expected one JSON object on each line: the key 'b' is repeated
            a.jsonl | {"a": 1}~{"a": 1, "A": 2} | line 2: two keys are named 'A'
            a.json  | [{"a": 1}]      | line 1: expected one JSON object
            """)
    void namesTheFileLineAndCause(String name, String text, String expectedMessage) throws IOException {
        Path file = writeFile(name, text.replace('~', '\n'));
        assertThatThrownBy(this::readRows).hasMessageContaining(file + ", " + expectedMessage);
    }

    @Test
    void rejectsALateValueOfAnotherType() throws IOException {
        writeFile("a.csv", "a,b\n" + "1,2\n".repeat(60_000) + "1,x\n");
        assertThatThrownBy(this::readRows)
                .hasMessageContaining("line 60002: the value 'x' of column b is not a bigint");
    }

    /** Rows are separated by {@code ~}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a.csv   | c~8471.30~8471.3 | c varchar | 8471.30~8471.3
            a.csv   | c~10.50~3.5~7 | c double | 10.5~3.5~7.0
            a.csv   | c~01.5~1.5 | c varchar | 01.5~1.5
            a.csv   | c~12E3~120E2 | c varchar | 12E3~120E2
            a.csv   | c~1e-05~1.000000000000000056e-01 | c double | 1.0E-5~0.1
            a.csv   | c~1e+999~1 | c varchar | 1e+999~1
            a.csv   | c~12345678901234567.89~1 | c decimal(38,2) | 1234567890123456789~100
            a.csv   | c~9007199254740993~0.5 | c decimal(38,1) | 90071992547409930~5
            a.csv   | ,city~x,Leeds~y,Porto~z,Ghent | _col0 varchar, city varchar | x,Leeds~y,Porto~z,Ghent
            a.csv   | ,a,b~7,x,y~9,v,w | _col0 bigint, a varchar, b varchar | 7,x,y~9,v,w
            a.csv   | ,city~0,Leeds~1,~2,Ghent | city varchar | Leeds~NULL~Ghent
            a.csv   | ,0~0,5~1,6 | 0 bigint | 5~6
            a.csv   | c~1~""~~2~~ | c bigint | 1~NULL~NULL~2~NULL
            a.csv   | depot,2024-01-01~x,5 | depot varchar, 2024-01-01 bigint | x,5
            a.csv   | Report~id,name~1,x | id bigint, name varchar | 1,x
            a.jsonl | {"c":12345678901234567.89} | c decimal(38,2) | 1234567890123456789
            a.jsonl | {"c":1.10}~{"c":[1e400]}~{"c":"x"} | c varchar | 1.10~[1e400]~x
            a.jsonl | {"c":1}~{"c":{}} | c varchar | 1~{}
            a.jsonl | {"c":1}~{"c":NaN}~{"c":-Infinity} | c double | 1.0~NaN~-Infinity
            a.csv   | a,b~"1","x""y"~ 2 ," z" | a bigint, b varchar | 1,x"y~2, z
            a.jsonl | {"a":1,"b":"x"}~{"b" : "\\"y\\u00e9" , "a" : -2 }~ ~ {"b":""}~{} | a bigint, b varchar | 1,x~-2,"yé~NULL,~NULL,NULL
            a.jsonl | {"c":"x"}~{"c":-0}~{"c":true}~{"c":null}~{"c":-Infinity} | c varchar | x~-0~true~NULL~-Infinity
            a.jsonl | {"\\ud83d\\udc4d":1}~{"👍":2} | 👍 bigint | 1~2
            p=%FF/a.csv | c~1 | c bigint, p varchar | 1,%FF
            """)
    void keepsEveryValueAsWritten(String name, String text, String expectedColumns, String expectedRows)
            throws IOException {
        writeFile(name, text.replace('~', '\n'));
        assertThat(describeColumns()).isEqualTo(expectedColumns);
        assertThat(formatRows()).isEqualTo(expectedRows);
    }

    /** 0.5 shows that the point is a decimal point, so the late value changes nothing. */
    @ParameterizedTest
    @ValueSource(ints = {1, 50_000})
    void pointOfThreeDigitsBelowFractionsIsAFractionInAnyRow(int fractionCount) throws IOException {
        writeFile("a.csv", "b;c\n" + "x;0.5\n".repeat(fractionCount) + "x;1.234");
        assertThat(describeColumns()).isEqualTo("b varchar, c double");
        assertThat(formatRows()).isEqualTo("x,0.5~".repeat(fractionCount) + "x,1.234");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a.csv   | c       | 12345       | 02134
            a.csv   | c       | 12345       | +4930123
            a.csv   | c       | 8471.3      | 8471.30
            a.csv   | c       | 8471.30     | 8471.3
            a.csv   | c       | 0.5         | 12345678901234567.89
            a.csv   | c       | 0.5         | 9007199254740993
            a.csv   | b;c     | x;950       | x;1.234
            a.jsonl | {"c":1} | {"c":12345} | {"c":"02134"}
            a.jsonl | {"c":1} | {"c":0.5}   | {"c":9007199254740993}
            """)
    void lateValueThatWouldChangeFailsUntilTheTypeIsDeclared(
            String name, String firstLine, String line, String lastLine) throws IOException {
        Path file = writeFile(name, firstLine + "\n" + (line + "\n").repeat(50_000) + lastLine);
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file + ", line 50002", "_schema.json");
        writeFile("_schema.json", "{\"columns\": {\"C\": \"varchar\"}}");
        assertThat(readRows().getLast().getLast()).isEqualTo(Value.of(lastLine.replaceAll("[^+.0-9]", "")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a.txt        | a~1         | {"format": "csv"} | 1
            p=NULL/a.csv | a~1         | {"columns": {"p": "varchar"}} | 1,'NULL'
            p=NULL/a.csv | a~1         | {"nullValues": ["NULL"]} | 1,NULL
            p=01/a.csv   | 1,NA~2.0,3  | {"header": false, "nullValues": ["NA"], "columns": {"p": "int", "a": "int", "b": "decimal(3, 1)"}} | 1,NULL,1~2,30,1
            a.csv        | tags~a;b~c;d | {"skipRows": 0} | a;b~c;d
            a.csv        | tags~a;b~c;d | {"skipRows": 1, "delimiter": ";"} | c,d
            a.csv        | 0,1~5,6     | {"header": true, "inferColumns": false, "columns": {"1": "real"}} | 6.0
            a.log        | {"r":{"a b":[{"K":1}]}} | {"format": "jsonl", "columns": {"r": "row(\\"a b\\" array(map(varchar, tinyint)))"}} | RowValue[fields=[ArrayValue[elements=[MapValue[keys=[K], values=[LongValue[value=1]]]]]]]
            """)
    void declarationResolvesTheErrorThatSuggestsIt(String name, String text, String declaration, String expectedRows)
            throws IOException {
        writeFile(name, text.replace('~', '\n'));
        assertThatThrownBy(this::readRows).hasMessageContaining("_schema.json");
        writeFile("_schema.json", declaration);
        assertThat(formatRows()).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{",
                "{\"colums\": {}}",
                "{\"header\": false}",
                "{\"skipRows\": -1}",
                "{\"columns\": {\"a\": \"string\"}}",
                "{\"columns\": {\"a\": \"array(int\"}}"
            })
    void namesAnInvalidDeclaration(String declaration) throws IOException {
        writeFile("a.csv", CLEAN);
        Path file = writeFile("_schema.json", declaration);
        assertThatThrownBy(this::readRows).hasMessageContaining(file + " is invalid");
    }

    @Test
    void neverOmitsATextFileBesideCsvFiles() throws IOException {
        writeFile("a.csv", CLEAN);
        writeFile("README.txt", "notes");
        assertThat(readRows()).hasSize(2);
        Path file = writeFile("b.txt", CLEAN);
        assertThatThrownBy(this::readRows).hasMessageContainingAll(file.toString(), "_schema.json");
    }

    @Test
    void readsObjectsWithManyDistinctKeysAsMaps() throws IOException {
        writeFile(
                "a.jsonl",
                IntStream.range(0, 20_000)
                        .mapToObj(id -> "{\"id\":1,\"m\":{\"User%d\":1}}\n".formatted(id))
                        .collect(Collectors.joining()));
        assertThat(describeColumns()).isEqualTo("id bigint, m map(varchar, bigint)");
        assertThat(readRows().getLast())
                .containsExactly(Value.of(1), new Value.MapValue(List.of(Value.of("User19999")), List.of(Value.of(1))));
    }

    @Test
    void dividesALargeFileAndNamesTheLineInALaterSplit() throws IOException {
        String text = "a,b\r\n" + ("1,\"" + "x".repeat(90) + "\n2,y\"\r\n").repeat(60_000);
        writeFile("a.csv", text);
        assertThat(Scans.getTable(Scans.createFilesCatalog(root), "s", "t").listSplits(List.of(), Expression.TRUE))
                .hasSize(2);
        assertThat(readRows()).hasSize(60_000).allMatch(row -> row.getFirst().equals(Value.of(1)));

        writeFile("a.csv", text + "x,y");
        assertThatThrownBy(this::readRows).hasMessageContaining("line 120002: the value 'x'");
    }

    @Test
    void rejectsALateKeyInsteadOfOmittingIt() throws IOException {
        writeFile("a.jsonl", "{\"a\": 1}\n".repeat(60_000) + "{\"a\": 1, \"b\": 2}\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("line 60001: the key 'b'");
    }

    @Test
    void rejectsTextThatIsNotUtf8() throws IOException {
        Files.write(writeFile("a.csv", ""), "a,b\nMüller,1".getBytes(ISO_8859_1));
        assertThatThrownBy(this::readRows).hasMessageContaining("not UTF-8");
    }

    /** A task opens up to 48 splits ahead, and each reads the first rows of its file. */
    @Test
    void openingASplitHoldsNoLargeRow() throws IOException {
        writeFile("a.csv", "id,note\n1," + "x".repeat(16 << 20) + "\n2,y\n");
        Catalog catalog = createCatalog();
        Table table = Scans.getTable(catalog, "s", "t");
        ScanRequest request = ScanRequest.ofColumns(Scans.getColumns(table, "id"));
        Split split = table.listSplits(request.columns(), Expression.TRUE).getFirst();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        BatchSource scan = catalog.openSplit(table.getHandle(), split, request);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 20);
        assertThat(Scans.readRows(scan)).containsExactly(List.of(Value.of(1)));
    }

    @Test
    void keepsAmbiguousValuesAsText() throws IOException {
        writeFile("a.csv", "zip;day;amount;code\n01234;01/02/2024;1,5;12345678901234567890\n");
        assertThat(describeColumns()).isEqualTo("zip varchar, day varchar, amount varchar, code varchar");
    }

    @Test
    void readsNestedJsonLinesFromPartitions() throws IOException {
        writeFile("year=2023/a.jsonl", "{\"ID\": 1, \"tags\": [\"x\"], \"mixed\": 1}\n\n");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(writeFile("year=2024/b.json.gz", "")))) {
            output.write("{\"id\": 2, \"size\": {\"kg\": 1.5}, \"mixed\": [true]}".getBytes(UTF_8));
        }
        assertThat(describeColumns())
                .isEqualTo("id bigint, tags array(varchar), mixed varchar, size row(kg double), year bigint");
        assertThat(readRows())
                .containsExactly(
                        List.of(
                                Value.of(1),
                                new Value.ArrayValue(List.of(Value.of("x"))),
                                Value.of("1"),
                                Value.NULL,
                                Value.of(2023)),
                        List.of(
                                Value.of(2),
                                Value.NULL,
                                Value.of("[true]"),
                                new Value.RowValue(List.of(Value.of(1.5))),
                                Value.of(2024)));
    }
}
