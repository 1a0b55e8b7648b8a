package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that two writers use with different meanings are refused, and a declaration selects either meaning. {@code ~} is a line break. */
class CsvAmbiguityTest extends TextTableFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,b~1,x~,~2,y        | 3 | 1,x~2,y | 1,x~NULL,NULL~2,y
            a;b~;~1;x~~          | 2 | 1,x     | NULL,NULL~1,x
            a,b,c~,~~ , ,~1,x,y  | 4 | 1,x,y   | NULL,NULL,NULL~1,x,y
            """)
    void rowOfOnlyDelimitersNeedsADeclaration(String text, int line, String rowsIfSkipped, String rowsIfRead)
            throws IOException {
        assertRefused(text, line, "only delimiters", "skipEmptyRows");
        assertThat(formatDeclaredRows("{\"skipEmptyRows\": true}")).isEqualTo(rowsIfSkipped);
        assertThat(formatDeclaredRows("{\"skipEmptyRows\": false}")).isEqualTo(rowsIfRead);
    }

    @Test
    void delimitersBelowTheLastRecordArePaddingUnlessDeclared() throws IOException {
        writeFile("a.csv", "a,b\n1,x\n,\n,\n");
        assertThat(formatRows()).isEqualTo("1,x");
        assertThat(formatDeclaredRows("{\"skipEmptyRows\": false}")).isEqualTo("1,x~NULL,NULL~NULL,NULL");
    }

    @Test
    void paddingHidesNoTotal() throws IOException {
        assertRefused("a,b~x,1~y,4~Total,5~" + ",~".repeat(500), 4, "totals", "totalsRow");
    }

    @Test
    void refusesARowOfOnlyDelimitersAfterTheInspectedRows() throws IOException {
        assertRefused("a,b~" + "1,x~".repeat(60_000) + ",~2,y", 60_002, "only delimiters", "skipEmptyRows");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            city~Leeds~""~York         | Leeds~NULL~York | Leeds~~York
            "city"~"Leeds"~""~"York"   | Leeds~NULL~York | Leeds~~York
            "id","city"~1,"Leeds"~2,"" | 1,Leeds~2,NULL  | 1,Leeds~2,
            "a","city"~"x","Y"~"z",""  | x,Y~z,NULL      | x,Y~z,
            "n","city"~"1","Y"~"2",""  | 1,Y~2,NULL      | 1,Y~2,
            """)
    void quotedNullOfPandasNeedsADeclaration(String text, String rowsIfNull, String rowsIfEmpty) throws IOException {
        assertRefused(text, 3, "column city may be NULL", "quotedEmptyIsNull");
        assertThat(formatDeclaredRows("{\"quotedEmptyIsNull\": true}")).isEqualTo(rowsIfNull);
        assertThat(formatDeclaredRows("{\"nullValues\": [\"\"]}")).isEqualTo(rowsIfNull);
        assertThat(formatDeclaredRows("{\"quotedEmptyIsNull\": false}")).isEqualTo(rowsIfEmpty);
    }

    @Test
    void unquotedTextInALaterRowShowsThatQuotesMarkTheEmptyString() throws IOException {
        writeFile("a.csv", "1,\"\"\n2,Leeds\n");
        assertThat(formatDeclaredRows("{\"header\": false, \"columns\": {\"id\": \"int\", \"city\": \"varchar\"}}"))
                .isEqualTo("1,~2,Leeds");
    }

    @Test
    void unquotedInfinityOfPandasIsNoText() throws IOException {
        assertRefused("\"n\",\"city\"~inf,\"Leeds\"~1e+30,\"\"", 3, "column city may be NULL", "quotedEmptyIsNull");
    }

    @Test
    void rowOfOnlyQuotedNullsNeedsADeclaration() throws IOException {
        assertRefused("\"a\",\"b\"~\"\",\"\"~\"x\",\"\"", 2, "may be NULL", "quotedEmptyIsNull");
        assertThatThrownBy(() -> formatDeclaredRows("{\"quotedEmptyIsNull\": true}"))
                .hasMessageContainingAll("line 2", "only delimiters", "skipEmptyRows");
        assertThat(formatDeclaredRows("{\"quotedEmptyIsNull\": true, \"skipEmptyRows\": true}"))
                .isEqualTo("x,NULL");
        assertThat(formatDeclaredRows("{\"quotedEmptyIsNull\": true, \"skipEmptyRows\": false}"))
                .isEqualTo("NULL,NULL~x,NULL");
    }

    @Test
    void declarationKeepsEmptyStringsInAFileThatQuotesEveryCell() throws IOException {
        writeFile("a.csv", "\"a\",\"b\"\n\"x\",\"\"\n\"\",\"\"\n");
        assertThat(formatDeclaredRows("{\"quotedEmptyIsNull\": false}")).isEqualTo("x,~,");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            n~950~1.234                       | 3 | 950.0~1.234           | 950~1.234
            n;b~1.234;0.125                   | 2 | 1.234,0.125           | 1.234,0.125
            n,stops~10.234,"3,7"~9.567,"4,12" | 2 | 10.234,3,7~9.567,4,12 | 10.234,3,7~9.567,4,12
            n,ids~10.234,"3,7"~9.567,12       | 2 | 10.234,3,7~9.567,12   | 10.234,3,7~9.567,12
            n,ids~10.230,"3,7"~9.567,"1,2,3"  | 2 | 10.23,3,7~9.567,1,2,3 | 10.230,3,7~9.567,1,2,3
            n\tkg~5.000\t2,25~1.234\t3        | 2 | 5.0,2,25~1.234,3      | 5.000,2,25~1.234,3
            n\tkg~950\t2,25~1.234\t3          | 3 | 950.0,2,25~1.234,3    | 950,2,25~1.234,3
            n\tkg~5.678\t2,25~1.234\t3,5      | 2 | 5.678,2,25~1.234,3,5  | 5.678,2,25~1.234,3,5
            n,price~2.500,"12,50"             | 2 | 2.5,12,50             | 2.500,12,50
            """)
    void pointThatMayGroupDigitsNeedsADeclaration(String text, int line, String rowsIfDouble, String rowsIfText)
            throws IOException {
        assertRefused(text, line, "thousands separator", "declare the column");
        assertThat(formatDeclaredRows("{\"columns\": {\"n\": \"double\"}}")).isEqualTo(rowsIfDouble);
        assertThat(formatDeclaredRows("{\"columns\": {\"n\": \"varchar\"}}")).isEqualTo(rowsIfText);
    }

    @Test
    void decimalPointOfOneFileAppliesToOthersUnlessTheyHaveDecimalCommas() throws IOException {
        writeFile("b.csv", "n,kg\n2.5,1\n");
        writeFile("a.csv", "n,kg\n950,2\n1.234,3\n");
        assertThat(formatRows().split("~", -1)).containsExactlyInAnyOrder("950.0,2", "1.234,3", "2.5,1");

        assertRefused("n,kg~950,2~1.234,\"3,5\"", 3, "thousands separator", "declare the column");
        assertRefused(
                "n;kg~" + "950;2~".repeat(30_000) + "1.234;3", 30_002, "thousands separator", "declare the column");
    }

    @ParameterizedTest
    @CsvSource({"Leeds", "eBay"})
    void firstRowOfWordsAndYearsNeedsADeclaration(String word) throws IOException {
        String rows = "York,870,905~Bath,3400,3512";
        assertRefused(word + ",2019,2020~" + rows, 1, "expected a header", "set header");
        assertThat(formatDeclaredRows("{\"header\": true}")).isEqualTo(rows);
        assertThat(formatDeclaredRows(
                        "{\"header\": false, \"columns\": {\"a\": \"varchar\", \"b\": \"int\", \"c\": \"int\"}}"))
                .isEqualTo(word + ",2019,2020~" + rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            alice,paris,active~bob,rome,active~carol,oslo,closed
            alice,NULL,paris~bob,5,rome
            """)
    void firstRowWithAValueOfItsColumnNeedsADeclaration(String text) throws IOException {
        assertRefused(text, 1, "expected a header", "set header");
        assertThat(formatDeclaredRows("{\"header\": true}")).isEqualTo(text.substring(text.indexOf('~') + 1));
    }

    @Test
    void firstRowsThatShareOneOfThreeValuesAreNoHeaders() throws IOException {
        writeFile("a.csv", "alice,paris,active\nbob,rome,closed\n");
        writeFile("b.csv", "dan,oslo,active\nerin,rome,closed\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("may be a data row");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Total,30~a,10~b,20 | 0 | 2
            North,30~a,10~b,20~South,12~c,5~d,7~Grand Total,42 | 0 | 8
            UK,30~North,30~a,10~b,20~Grand Total,30 | 0 | 6
            a,10~b,20~North Subtotal,30 | 500 | 4
            Total sales,30~a,10~b,20 | 0 | 2
            Subtotal,30~a,10~b,20~Subtotal,12~c,5~d,7 | 0 | 2
            Grand Total,42~North,30~a,10~b,20~South,12~c,5~d,7 | 0 | 2
            North,30~a,10~b,20~South,12~c,5~d,7~Total,42 | 0 | 8
            Nord,30~a,10~b,20~Gesamtergebnis,30 | 0 | 5
            a,10~b,20~Gesamt,30 | 0 | 4
            """)
    void totalAboveOtherRowsNeedsADeclaration(String rows, int laterRowCount, int line) throws IOException {
        String text = rows + "~x,1".repeat(laterRowCount);
        assertRefused("shop,amount~" + text, line, "totals", "totalsRow");
        assertThat(formatDeclaredRows("{\"totalsRow\": false}")).isEqualTo(text);
    }

    @Test
    void firstRowWithALabelButNoSumIsData() throws IOException {
        writeFile("a.csv", "supplier,amount\nTotal,31\nBP,10\nEni,20\n");
        assertThat(formatRows()).isEqualTo("Total,31~BP,10~Eni,20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `id,amount , name~1,5,x` | true
            1,5,x | false
            """)
    void declaredNameMayHaveSurroundingSpaces(String text, boolean hasHeader) throws IOException {
        writeFile("a.csv", text.replace('~', '\n'));
        assertThat(formatDeclaredRows("""
                {"header": %s, "inferColumns": false, "columns": {"id": "int", "amount ": "int", " name": "varchar"}}""".formatted(hasHeader))).isEqualTo("1,5,x");
    }

    private void assertRefused(String text, int line, String cause, String remedy) throws IOException {
        Path file = writeFile("a.csv", text.replace('~', '\n'));
        assertThatThrownBy(this::readRows)
                .hasMessageContainingAll(file + ", line " + line + ":", cause, remedy, "_schema.json");
    }

    private String formatDeclaredRows(String declaration) throws IOException {
        writeFile("_schema.json", declaration);
        return formatRows();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,amount\n--,------\n1,9\n2,10\n",
                "amount\n-----------\n9\n10\n",
                "id | amount\n--- | ---\n1 | 9\n"
            })
    void refusesTheDashesBelowAHeaderUntilTheyAreDeclaredAsData(String text) throws IOException {
        writeFile("a.csv", text);
        assertThatThrownBy(this::readRows).hasMessageContainingAll("line 2", "dashes", "skipRows");
        writeFile("_schema.json", "{\"header\": true}");
        assertThat(formatRows()).startsWith("--");
    }

    @Test
    void readsAFirstRowOfShortDashes() throws IOException {
        writeFile("a.csv", "name,city\n-,--\nAnn,Leeds\n");
        assertThat(formatRows()).isEqualTo("-,--~Ann,Leeds");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(2 rows)", "(2 rows affected)"})
    void refusesTheRowCountOfAClientBelowOneColumn(String footer) throws IOException {
        writeFile("a.csv", "amount\n9\n10\n" + footer + "\n");
        assertThatThrownBy(this::readRows).hasMessageContainingAll("line 4", "row count", "totalsRow");
        writeFile("_schema.json", "{\"totalsRow\": false}");
        assertThat(formatRows()).isEqualTo("9~10~" + footer);
    }
}
