package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTotalsTest extends TextTableFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,amount\nAnn,1\nBob,2\nTotal,3\n",
                "name,amount\nAnn,1\nBob,2\nTOTAL:,3\n,\n\n",
                "id;name;amount\n1;Ann;0,33\n2;Bob;0,33\n;Grand Total;0,67"
            })
    void refusesAnUndeclaredTotalsRow(String text) throws IOException {
        writeFile("a.csv", text);
        assertThatThrownBy(this::readRows).hasMessageContaining("line 4").hasMessageContaining("totalsRow");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                          | n,amount~a,1~b,2~Total,3~Exported today,
            {"totalsRow": true}                         | n,amount~a,1~b,2~Total,3~Average,1.5
            {"totalsRow": true}                         | amount~1~2~3~
            {"totalsRow": true, "nullValues": ["-999"]} | n,amount~a,1~b,2~c,-999~,3
            {"nullValues": ["NaN"]}                     | n,amount~a,1~b,2~c,NaN~Total,3
            {"nullValues": ["NA"]}                      | n,d,amount~a,x,1~b,y,2~Total,NA,3
            {}                                          | n,amount~a,1~b,99999~Total,1e+05
            {}                                          | n,amount~a,0.1~b,0.2~c,0.3~d,0.1~Total,0.8
            {}                                          | n,amount~a,10~Total,10~Source: SAP,
            {}                                          | n,year,amount~a,2024,10~b,2024,25~Total,2024,35~Exported,2025,
            """)
    void refusesTotalsBesideFootersAndNulls(String declaration, String lines) throws IOException {
        writeFile("_schema.json", declaration);
        writeFile("a.csv", lines.replace('~', '\n') + "\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("totalsRow");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Leeds,1~York,2~Subtotal,3~Bath,4~Wells,5~Subtotal,9~Hull,7",
                "Leeds,1~York,2~Sub-total:,3~Hull,7",
                "North,1~North,2~North Total,3~East,6~East Total,6~South,4~South,5~South Total,9~Grand Total,18"
            })
    void refusesSubtotalsUnlessTheyAreDeclaredAsData(String lines) throws IOException {
        writeFile("a.csv", "depot,amount\n" + lines.replace('~', '\n') + "\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("subtotals");

        writeFile("_schema.json", "{\"totalsRow\": false}");
        assertThat(formatRows()).isEqualTo(lines);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,currency,amount~a,EUR,10~b,EUR,20~Total,EUR,30",
                "name,currency,year,amount~a,EUR,2024,0.33~b,EUR,2024,0.33~Total,EUR,2024,0.67",
                "region,name,amount~x,a,10~y,b,20~Total,Total,30",
                "name,amount~a,10~b,20~All,30",
                "name,amount~a,1~b,2~All,3",
                "name,note,amount~Ann,rent,10~Bob,food,20~Total,EUR,30",
                "name,amount~a,$950~b,\"$1,100.50\"~Total,\"$2,050.50\"",
                "name;amount~a;950 €~b;1.100,50 €~Total;2.050,50 €",
                "name,amount~a,10.25~b,20.5~Total,31",
                "name,amount~a,66790123456~b,66791234567~Total,1.3358E+11"
            })
    void refusesTotalsWithAUnitAnotherLabelOrFewerDigits(String lines) throws IOException {
        writeFile("a.csv", lines.replace('~', '\n') + "\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("the last row may hold the totals");

        writeFile("_schema.json", "{\"totalsRow\": false}");
        assertThat(readRows()).hasSize(3);

        writeFile("_schema.json", "{\"totalsRow\": true}");
        assertThat(readRows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "permission,mask~Read,1~Write,2~Execute,4~All,7",
                "id,name,kind~0,BP,supplier~1,Eni,supplier~2,Esso,supplier~3,Total,supplier",
                "audience,views,clicks~Staff,10,1~Guests,5,1~Bots,15,1~All,30,9",
                "name,currency,count,amount~BP,EUR,2,100~Eni,EUR,2,250~Esso,EUR,1,30~Total,EUR,5,70",
                "supplier,country,amount~BP,UK,1~Eni,IT,2~Total,FR,3",
                "depot,amount~East,6~East Total,6~Bath,4~Wells,5~South Total,9~Hull,7",
                "depot,amount~East,6~East Total,6~West,4~West Total,4~Hull,7",
                "depot,amount~East,0~East Total,0~Bath,4~Wells,5~South Total,9",
                "depot,amount~East,6~East Total,6~Grand Total,6",
                "item,amount~Soap,1~Floss,2~Colgate Total,3~Soap,4",
                "depot,year,amount~Leeds,2024,10~York,2024,20~Subtotal,2024,30~Hull,2025,7",
                "year,depot,amount~2024,Leeds,1~2024,York,2~2024,Total,3~2025,Hull,7~2025,Total,7"
            })
    void refusesARowWithALabelAndASumUnlessItIsDeclaredAsData(String lines) throws IOException {
        writeFile("a.csv", lines.replace('~', '\n') + "\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("totalsRow");

        writeFile("_schema.json", "{\"totalsRow\": false}");
        assertThat(formatRows()).isEqualTo(lines.substring(lines.indexOf('~') + 1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "audience,errors~All,0~Staff,0~All,0~Guests,5",
                "audience,views~All,10~Staff,5~Guests,15~All,30",
                "supplier,amount~BP,1~Total,1~Eni,2",
                "id,title~1,Alien~2,Heat~3,Total Recall~4,Up",
                "stars,review~5,Great~5,A total delight~1,Bad"
            })
    void readsALabelBesideAZeroARepeatedValueOrARowNumber(String lines) throws IOException {
        writeFile("a.csv", lines.replace('~', '\n') + "\n");
        assertThat(formatRows()).isEqualTo(lines.substring(lines.indexOf('~') + 1));
    }

    @Test
    void readsSumsWithoutALabelAsData() throws IOException {
        String lines = "Leeds,1~York,2~North,3~Bath,4~Wells,5~South,9~Hull,7";
        writeFile("a.csv", "depot,amount\n" + lines.replace('~', '\n'));
        assertThat(formatRows()).isEqualTo(lines);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,amount~BP,0.25~Eni,0.25~Esso,0.25~Total,1",
                "name,amount~BP,30000~Eni,20000~Esso,25000~Total,1e+05"
            })
    void readsALastRowThatOnlyResemblesTotals(String lines) throws IOException {
        writeFile("a.csv", lines.replace('~', '\n') + "\n");
        assertThat(readRows()).hasSize(4);
    }

    @Test
    void refusesTheSubtotalsOfLargeGroups() throws IOException {
        writeFile("a.csv", "name,amount\n" + ("Ann,2\n".repeat(500) + "Total,1000\n").repeat(2));
        assertThatThrownBy(this::readRows).hasMessageContaining("subtotals");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Soap,1~Colgate Total,5~Soap,1~Floss,1~Colgate Total,2~Soap,1~Floss,2~Colgate Total,3",
                "Subtotal,10~Tax,2~Shipping,3~Subtotal,5"
            })
    void readsNamesThatContainTheWordTotal(String lines) throws IOException {
        writeFile("a.csv", "item,amount\n" + lines.replace('~', '\n') + "\n");
        assertThat(formatRows()).isEqualTo(lines);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name,amount        | BP,1.25~Eni,-1.25~      | 10000 | Total,42.10
            name,amount,claims | BP,£100,0~Eni,£250,0~   | 1     | Total,£70,0
            id,name,amount     | 1,BP,100~2,Eni,250~     | 1     | 3,Total,70
            """)
    void refusesADeclaredTotalThatMayBeASupplier(String header, String rows, int repeatCount, String lastRow)
            throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": true}");
        writeFile("a.csv", header + "\n" + rows.replace('~', '\n').repeat(repeatCount) + lastRow + "\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("may be data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,,0.1~b,,0.2~Total,,0.4", "a,2024,1~b,2024,2~Total,2024,3", "a,x,0~b,x,0~Total,,0"})
    void skipsASmallDeclaredTotal(String lines) throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": true}");
        writeFile("a.csv", "name,period,amount\n" + lines.replace('~', '\n') + "\n");
        assertThat(readRows()).hasSize(2);
    }

    @Test
    void skipsAZeroTotalAboveARowOfNulls() throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": true, \"nullValues\": [\"NA\"]}");
        writeFile("a.csv", "n,amount\na,0.1\nb,0.2\nc,-0.3\nTotal,0\nNA,NA\n");
        assertThat(formatRows()).isEqualTo("a,0.1~b,0.2~c,-0.3~NULL,NULL");
    }

    @Test
    void declarationKeepsTheLastRowOfAFileWithoutTotals() throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": true}");
        writeFile("a.csv", "name,amount\nAnn,1\nTotal,1\n");
        writeFile("b.csv", "name,amount\nBob,2\nEve,5\n");
        assertThat(formatRows().split("~", -1)).containsExactlyInAnyOrder("Ann,1", "Bob,2", "Eve,5");
    }

    @Test
    void readsASupplierWhoseIdIsTheSumOfTheEarlierIds() throws IOException {
        writeFile("a.csv", "id,name,amount\n1,BP,50\n2,Eni,60\n3,Total,75\n4,Shell,20\n");
        assertThat(readRows()).hasSize(4);
    }

    @Test
    void readsASupplierBesideManySignedFractions() throws IOException {
        writeFile("a.csv", "name,variance\n" + "BP,1.5\nEni,-1.4\n".repeat(100) + "Total,0.5\nBP,1.5\nTotal,2.5\n");
        assertThat(readRows()).hasSize(203);
    }

    @Test
    void declaredTotalsAreNeverReadAsData() throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": true}");
        writeFile("a.csv", "name,unit,amount\nAnn,kg,1\nBob,kg,2\nTotal,kg,3\n");
        assertThat(readRows()).hasSize(2);

        writeFile("b.csv", "name,unit,amount\nAnn,kg,1\nBob,kg,2\n,,3\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("no cell 'Total'");

        writeFile("b.csv", "name,unit,amount\nAnn,kg,1\nBob,kg,2\nTotal,,4\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("or the reverse");
    }

    @Test
    void refusesATotalsRowAfterTheInspectedRows() throws IOException {
        writeFile("a.csv", "name,amount\n" + "Ann,2\n".repeat(60_000) + "Total,120000\n");
        assertThatThrownBy(this::readRows).hasMessageContaining("totalsRow");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BP,UK,1\nEni,IT,2\nTotal,,7\n", "BP,0.00,1\nEni,0.00,2\nTotal,0.00,7\n"})
    void readsASupplierNamedTotal(String rows) throws IOException {
        writeFile("a.csv", "supplier,country,amount\n" + rows);
        assertThat(readRows()).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"true|Ann,1~Bob,2", "false|Ann,1~Bob,2~Total,3"})
    void declarationDecidesWhetherTheLastRowIsData(boolean hasTotalsRow, String expected) throws IOException {
        writeFile("_schema.json", "{\"totalsRow\": %s}".formatted(hasTotalsRow));
        writeFile("a.csv", "name,amount\nAnn,1\nBob,2\nTotal,3\n\n");
        assertThat(formatRows()).isEqualTo(expected);
    }
}
