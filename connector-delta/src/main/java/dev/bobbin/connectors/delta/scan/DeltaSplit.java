package dev.bobbin.connectors.delta.scan;

import dev.bobbin.connectors.delta.schema.DeltaSchema;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.text.RowRange;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.EmptySource;
import dev.bobbin.spi.scan.RangePruner;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of a file whose byte offsets are in {@code range}.
 *
 * @param footerHash that of the footer from which the split was planned; null if planning did not open the file
 */
public record DeltaSplit(
        DeltaFile file, RowRange range, @Nullable Long footerHash) {
    public BatchSource openScan(FileStorage storage, FooterCache footers, DeltaSchema schema, ScanRequest request) {
        if (!RangePruner.mayMatchSplit(request, column -> ColumnRange.ofConstant(file.findConstant(schema, column)))) {
            return new EmptySource();
        }
        FooterCache.CurrentFile current = footers.getCurrentFile(storage, file.entry(), file.modificationMillis());
        if (footerHash != null && footerHash != current.footer().contentHash()) {
            throw new BobbinException(
                    ConnectorErrorCode.FILE_CHANGED,
                    ("File %s was overwritten after the coordinator read its footer, which Delta Lake forbids."
                                    + " Repeat the query")
                            .formatted(file.entry().location()));
        }
        DeltaFile currentFile = new DeltaFile(
                current.entry(), file.modificationMillis(), file.partitionValues(), file.deletionVector());
        return new DeltaParquetFile(schema, currentFile, current.footer()).openScan(storage, range, request);
    }
}
