package dev.bobbin.connectors.hive.schema;

import dev.bobbin.core.session.ConnectorProperties;
import dev.bobbin.core.session.Session;
import org.jspecify.annotations.Nullable;

/** @param readsSubdirectories null if a data file in a subdirectory of a partition is an error */
public record HiveOptions(
        int timestampPrecision,
        boolean usesOrcColumnNames,
        boolean usesParquetColumnNames,
        @Nullable Boolean readsSubdirectories,
        boolean ignoresAbsentPartitions,
        int maxPartitionCount) {
    public HiveOptions withTimestampPrecision(int precision) {
        return new HiveOptions(
                precision,
                usesOrcColumnNames,
                usesParquetColumnNames,
                readsSubdirectories,
                ignoresAbsentPartitions,
                maxPartitionCount);
    }

    /** Returns the options with the overrides that {@code session} has for {@code catalog}. */
    public HiveOptions applySession(Session session, String catalog) {
        return new HiveOptions(
                ConnectorProperties.findValue(session, catalog, ConnectorProperties.TIMESTAMP_PRECISION)
                        .orElse(timestampPrecision),
                ConnectorProperties.findValue(session, catalog, ConnectorProperties.ORC_USE_COLUMN_NAMES)
                        .orElse(usesOrcColumnNames),
                ConnectorProperties.findValue(session, catalog, ConnectorProperties.PARQUET_USE_COLUMN_NAMES)
                        .orElse(usesParquetColumnNames),
                readsSubdirectories,
                ConnectorProperties.findValue(session, catalog, ConnectorProperties.IGNORE_ABSENT_PARTITIONS)
                        .orElse(ignoresAbsentPartitions),
                maxPartitionCount);
    }
}
