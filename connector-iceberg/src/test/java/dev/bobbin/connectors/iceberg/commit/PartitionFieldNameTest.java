package dev.bobbin.connectors.iceberg.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.connectors.iceberg.Lakehouse;
import dev.bobbin.connectors.iceberg.Lakehouse.Write;
import dev.bobbin.connectors.iceberg.schema.IcebergProperties;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.spi.ColumnDefinition;
import dev.bobbin.spi.write.SaveMode;
import dev.bobbin.spi.write.TableAlteration;
import dev.bobbin.testkit.TestPredicates;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The generated name of a partition field does not restrict the names of columns. */
@ParameterizedClass
@ValueSource(strings = {"iceberg", "iceberg-jdbc"})
class PartitionFieldNameTest extends CatalogFixture {
    PartitionFieldNameTest(String type) {
        super(type);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void addsAndRenamesColumnsToTheNamesOfPartitionFields(int formatVersion) {
        first.execute(first.prepareCreate(
                "u",
                Lakehouse.defineTable(
                        DEFINITION.columns(),
                        null,
                        IcebergProperties.of(DEFINITION).partitioning(),
                        List.of(),
                        formatVersion,
                        null),
                SaveMode.FAIL,
                createRows(0, 4)));
        String firstLocation = getMetadata("u").metadataFileLocation();
        alterTable("u", new TableAlteration.RenameColumn(List.of("id"), "at_day", false));
        alterTable("u", new TableAlteration.RenameColumn(List.of("region"), "area", false));
        alterTable(
                "u",
                new TableAlteration.AddColumn(
                        List.of(), new ColumnDefinition("region", SimpleType.BIGINT, true, null), false, null, false));
        first.execute(first.prepareInsert("u", addNullColumn(createRows(4, 6))));

        assertThat(first.execute(first.prepareDelete(
                        "u",
                        TestPredicates.compare(
                                Operators.LESS_THAN, 2, TIMESTAMP, Value.of(START_MICROS + MICROS_PER_DAY)))))
                .isEqualTo(2);
        assertThat(second.readRows("u")).containsExactlyInAnyOrderElementsOf(addNullColumn(createRows(2, 6)));
        assertThat(first.execute(first.prepareDelete(
                        "u", TestPredicates.compare(Operators.EQUAL, 1, VarcharType.VARCHAR, Value.of("r0")))))
                .isEqualTo(2);
        assertThat(getMetadata("u").previousFiles().getFirst().file()).isEqualTo(firstLocation);
    }

    @Test
    void renamesASourceColumnToTheNameOfItsPartitionField() {
        alterTable("t", new TableAlteration.RenameColumn(List.of("at"), "at_day", false));
        first.execute(first.prepareInsert("t", createRows(4, 6)));
        assertRows("t", 0, 6);
    }

    @Test
    void replacesATableWithAColumnThatHasTheNameOfAPartitionField() {
        List<Column> columns = List.of(new Column("at_day", SimpleType.BIGINT), COLUMNS.get(1), COLUMNS.get(2));
        first.execute(first.prepareCreate(
                "t", Lakehouse.defineTable(columns, "day(at)"), SaveMode.REPLACE, createRows(4, 6)));
        assertRows("t", 4, 6);
    }

    @Test
    void partitionsByColumnsWhoseNamesAreEqualInAvro() {
        List<Column> columns = List.of(
                new Column("a b", SimpleType.BIGINT), new Column("a_x20b", VarcharType.VARCHAR), COLUMNS.get(2));
        first.execute(first.prepareCreate(
                "u", Lakehouse.defineTable(columns, "\"a b\"", "a_x20b"), SaveMode.FAIL, createRows(0, 2)));
        assertRows("u", 0, 2);
    }

    private void alterTable(String table, TableAlteration alteration) {
        first.execute(Write.of(first.catalog().beginAlterTable(Lakehouse.createKey(), "s", table, alteration)));
    }

    private static List<List<Value>> addNullColumn(List<List<Value>> rows) {
        return rows.stream()
                .map(row -> Stream.concat(row.stream(), Stream.of(Value.NULL)).toList())
                .toList();
    }
}
