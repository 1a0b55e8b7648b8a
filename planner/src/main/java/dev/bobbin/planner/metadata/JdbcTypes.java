package dev.bobbin.planner.metadata;

import static dev.bobbin.planner.metadata.MetadataRows.createRow;

import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.CharType;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimeType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.core.vector.Value;
import dev.bobbin.spi.ColumnDefinition;
import java.sql.DatabaseMetaData;
import java.sql.Types;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of {@code system.jdbc} that describe types in JDBC's terms. */
final class JdbcTypes {
    private record Description(
            int code,
            @Nullable Integer size,
            @Nullable Integer digits,
            @Nullable Integer radix) {}

    static final MetadataTable COLUMNS_TABLE = MetadataTable.of(
            "jdbc",
            "columns",
            "table_cat, table_schem, table_name, column_name, data_type:bigint, type_name, column_size:bigint,"
                    + " buffer_length:bigint, decimal_digits:bigint, num_prec_radix:bigint, nullable:bigint, remarks,"
                    + " column_def, sql_data_type:bigint, sql_datetime_sub:bigint, char_octet_length:bigint,"
                    + " ordinal_position:bigint, is_nullable, scope_catalog, scope_schema, scope_table,"
                    + " source_data_type:bigint, is_autoincrement, is_generatedcolumn",
            listing -> listing.listColumns(listing.listCatalogs(0)).map(JdbcTypes::describeColumn));

    static final MetadataTable TYPES_TABLE = MetadataTable.of(
            "jdbc",
            "types",
            "type_name, data_type:bigint, precision:bigint, literal_prefix, literal_suffix, create_params,"
                    + " nullable:bigint, case_sensitive:boolean, searchable:bigint, unsigned_attribute:boolean,"
                    + " fixed_prec_scale:boolean, auto_increment:boolean, local_type_name, minimum_scale:bigint,"
                    + " maximum_scale:bigint, sql_data_type:bigint, sql_datetime_sub:bigint, num_prec_radix:bigint",
            _ -> listWidestTypes().map(JdbcTypes::describeType));

    private JdbcTypes() {}

    private static Stream<Type> listWidestTypes() {
        return Stream.concat(
                Stream.of(SimpleType.values())
                        .filter(type -> !List.of(SimpleType.UNKNOWN, SimpleType.QDIGEST_DOUBLE, SimpleType.QDIGEST_REAL)
                                .contains(type)),
                Stream.of(
                        new DecimalType(DecimalType.MAX_PRECISION, 0),
                        VarcharType.VARCHAR,
                        new CharType(65_536),
                        new TimeType(12, false),
                        new TimeType(12, true),
                        new TimestampType(12, false),
                        new TimestampType(12, true),
                        new ArrayType(SimpleType.UNKNOWN),
                        new MapType(SimpleType.UNKNOWN, SimpleType.UNKNOWN),
                        RowType.of(List.of())));
    }

    private static List<Value> describeColumn(MetadataListing.ColumnEntry column) {
        ColumnDefinition definition = column.definition();
        Description type = getDescription(definition.type());
        boolean hasLength = List.of(Types.VARCHAR, Types.CHAR, Types.VARBINARY).contains(type.code());
        return createRow(
                column.table().catalog(),
                column.table().schema(),
                column.table().table(),
                definition.name(),
                type.code(),
                definition.type(),
                type.size(),
                0,
                type.digits(),
                type.radix(),
                definition.nullable() ? DatabaseMetaData.columnNullable : DatabaseMetaData.columnNoNulls,
                definition.comment(),
                null,
                null,
                null,
                hasLength ? type.size() : null,
                column.position(),
                column.formatNullable(),
                null,
                null,
                null,
                null,
                null,
                null);
    }

    private static List<Value> describeType(Type type) {
        Description description = getDescription(type);
        return createRow(
                type.toString().replaceAll("\\(.*\\)", ""),
                description.code(),
                description.size(),
                null,
                null,
                null,
                DatabaseMetaData.typeNullable,
                false,
                DatabaseMetaData.typeSearchable,
                null,
                false,
                null,
                null,
                0,
                0,
                null,
                null,
                description.radix());
    }

    private static Description getDescription(Type type) {
        return switch (type) {
            case SimpleType.BOOLEAN -> new Description(Types.BOOLEAN, null, null, null);
            case SimpleType.TINYINT -> new Description(Types.TINYINT, 3, null, 10);
            case SimpleType.SMALLINT -> new Description(Types.SMALLINT, 5, null, 10);
            case SimpleType.INTEGER -> new Description(Types.INTEGER, 10, null, 10);
            case SimpleType.BIGINT -> new Description(Types.BIGINT, 19, null, 10);
            case SimpleType.REAL -> new Description(Types.REAL, 24, null, 2);
            case SimpleType.DOUBLE -> new Description(Types.DOUBLE, 53, null, 2);
            case SimpleType.DATE -> new Description(Types.DATE, 14, null, null);
            case SimpleType.VARBINARY -> new Description(Types.VARBINARY, Integer.MAX_VALUE, null, null);
            case DecimalType decimal -> new Description(Types.DECIMAL, decimal.precision(), decimal.scale(), 10);
            case VarcharType varchar -> new Description(Types.VARCHAR, varchar.length(), null, null);
            case CharType text -> new Description(Types.CHAR, text.length(), null, null);
            case TimeType(int precision, boolean withZone) ->
                describeDateTime(withZone ? Types.TIME_WITH_TIMEZONE : Types.TIME, withZone ? 14 : 8, precision);
            case TimestampType(int precision, boolean withZone) ->
                describeDateTime(
                        withZone ? Types.TIMESTAMP_WITH_TIMEZONE : Types.TIMESTAMP, withZone ? 55 : 21, precision);
            case ArrayType _ -> new Description(Types.ARRAY, null, null, null);
            default -> new Description(Types.JAVA_OBJECT, null, null, null);
        };
    }

    /** {@code baseLength} is the length of the longest text form without a fraction. */
    private static Description describeDateTime(int code, int baseLength, int precision) {
        return new Description(code, baseLength + (precision == 0 ? 0 : precision + 1), precision, null);
    }
}
