package dev.bobbin.connectors.files.export;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.ArrayType;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.DecimalType;
import dev.bobbin.core.type.MapType;
import dev.bobbin.core.type.RowType;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.TimestampType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.type.Types;
import dev.bobbin.core.type.VarcharType;
import dev.bobbin.filesystem.OutputFile;
import dev.bobbin.functions.FunctionRegistry;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** CSV in UTF-8. The planner casts each value to text, except for floating-point numbers, which SQL always gives an exponent. */
record CsvExportFormat(List<Column> columns, ExportOptions options) implements ExportFormat {
    @Override
    public List<Column> listWrittenColumns() {
        return columns.stream()
                .map(column -> new Column(column.name(), getWrittenType(column)))
                .toList();
    }

    @Override
    public String getSuffix() {
        return options.codec().equals("GZIP") ? ".csv.gz" : ".csv";
    }

    @Override
    public Optional<String> findDeclaration() {
        ObjectNode root = JsonMapper.shared()
                .createObjectNode()
                .put("delimiter", options.separator())
                // The reader refuses a row that equals a header, so it skips that row and takes the declared names.
                .put("header", false)
                .put("skipRows", options.hasHeader() ? 1 : 0)
                .put("totalsRow", false)
                .put("skipEmptyRows", false)
                .put("quotedEmptyIsNull", false)
                .put("inferColumns", false);
        ObjectNode types = root.putObject("columns");
        columns.forEach(column ->
                types.put(column.name(), getDeclaredType(column.type()).toString()));
        return Optional.of(root.toPrettyString());
    }

    @Override
    public FileEncoder createEncoder(OutputFile output, long memoryLimitBytes) {
        return new CsvEncoder(listWrittenColumns(), options, output);
    }

    private static Type getWrittenType(Column column) {
        Type type = column.type();
        if (type instanceof ArrayType
                || type == SimpleType.NUMBER
                || type instanceof MapType
                || type instanceof RowType
                || type == SimpleType.JSON
                || !FunctionRegistry.canCast(type, VarcharType.VARCHAR)) {
            throw new BobbinException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "'%s' has the type %s, which a CSV export does not support; convert it with CAST, json_format or to_hex"
                            .formatted(column.name(), type));
        }
        return Types.isFloatingPoint(type) ? type : VarcharType.VARCHAR;
    }

    private static Type getDeclaredType(Type type) {
        boolean isReadable = Types.isIntegral(type)
                || Types.isFloatingPoint(type)
                || type instanceof DecimalType
                || type == SimpleType.BOOLEAN
                || type == SimpleType.DATE
                || (type instanceof TimestampType timestamp
                        && !timestamp.withZone()
                        && timestamp.precision() <= TimestampType.MAX_SHORT_PRECISION);
        return isReadable ? type : VarcharType.VARCHAR;
    }
}
