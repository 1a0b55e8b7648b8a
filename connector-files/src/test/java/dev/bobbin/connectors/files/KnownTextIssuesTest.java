package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.bobbin.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownTextIssuesTest extends TextTableFixture {
    @Test
    @ExpectedFailure("csv-pandas-null-becomes-empty-string")
    void readsTheQuotedNullOfPandasInOneColumn() throws IOException {
        writeFile("a.csv", "city\nLeeds\n\"\"\nYork\n");
        assertThat(formatRows()).isEqualTo("Leeds~NULL~York");
    }

    @Test
    @ExpectedFailure("csv-pandas-null-becomes-empty-string")
    void readsTheQuotedNullOfPandasBesideUnquotedNumbers() throws IOException {
        writeFile("a.csv", "\"id\",\"city\"\n1,\"Leeds\"\n2,\"\"\n");
        assertThat(formatRows()).isEqualTo("1,Leeds~2,NULL");
    }

    @Test
    void nullValuesDeclaresQuotedEmptyCellsAsNull() throws IOException {
        writeFile("_schema.json", "{\"nullValues\": [\"\"]}");
        writeFile("a.csv", "city\nLeeds\n\"\"\nYork\n");
        assertThat(formatRows()).isEqualTo("Leeds~NULL~York");
    }

    @Test
    @ExpectedFailure("csv-zero-spellings-make-amounts-text")
    void readsFractionsBesideListsOfExactlyTwoIds() throws IOException {
        writeFile("a.csv", "weight,stops\n10.234,\"3,7\"\n9.567,\"4,12\"\n");
        assertThat(describeColumns()).isEqualTo("weight double, stops varchar");
    }

    @Test
    @ExpectedFailure("csv-late-values-refused")
    void readsALateNumberThatPrecedesTheTextOfItsColumn() throws IOException {
        writeFile("a.csv", "id,note\n" + "1,\n".repeat(50_000) + "2,4711\n3,late\n");
        assertThatCode(this::readRows).doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure("csv-clear-headers-refused")
    void readsCapitalizedNamesBelowATitleOfOneWord() throws IOException {
        writeFile("a.csv", "Depots\n\nName;City\nA;Leeds\nB;York\n");
        assertThatCode(this::readRows).doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure("csv-subtotals-read-as-data")
    void skipsSubtotalsWithoutALabel() throws IOException {
        writeFile("a.csv", "depot,amount\nLeeds,1\nYork,2\nNorth,3\nBath,4\nWells,5\nSouth,9\nHull,7\n");
        assertThat(formatRows()).isEqualTo("Leeds,1~York,2~Bath,4~Wells,5~Hull,7");
    }

    @Test
    @ExpectedFailure("csv-totals-variants-read-as-data")
    void skipsTotalsBesideATextThatDiffersFromItsColumn() throws IOException {
        writeFile("a.csv", "name,note,amount\nAnn,rent,10\nBob,food,20\nTotal,EUR,30\n");
        assertThat(readRows()).hasSize(2);
    }

    @Test
    @ExpectedFailure("csv-first-row-becomes-header")
    void readsAFirstRowOfWordsAndYearsAsData() throws IOException {
        writeFile("a.csv", "Leeds,2019,2020\nYork,870,905\nBath,3400,3512\n");
        assertThat(readRows()).hasSize(3);
    }

    /** The point can be a thousands separator, so only text preserves the value. */
    @Test
    @ExpectedFailure("csv-thousands-point")
    void readsAnAmbiguousThousandsSeparatorAsText() throws IOException {
        writeFile("a.csv", "depot,parcels\nLeeds,950\nYork,1.234\n");
        assertThat(describeColumns()).isEqualTo("depot varchar, parcels varchar");
    }
}
