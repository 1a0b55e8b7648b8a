package dev.bobbin.connectors.files;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.type.Column;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.List;
import java.util.Map;

/**
 * The columns of a Parquet table, which all selections of its files share.
 *
 * @param conflicts an error message for each column about whose type two files disagree
 * @param orderErrors by the name of a partition column
 */
record ParquetSchema(
        TableDirectory directory,
        List<Column> columns,
        Map<String, String> conflicts,
        Map<String, Map<List<Integer>, String>> orderErrors) {
    ParquetSchema {
        directory = directory.withHiddenColumns(columns);
    }

    Map<List<Integer>, String> getOrderErrors(Column column) {
        return orderErrors.getOrDefault(column.name(), Map.of());
    }

    void requireCommonType(Column column) {
        String conflict = conflicts.get(column.name());
        if (conflict != null) {
            throw new BobbinException(ConnectorErrorCode.FILE_SCHEMA_MISMATCH, conflict);
        }
    }
}
