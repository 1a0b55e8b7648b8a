package dev.bobbin.connectors.files;

import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.TableContents;
import java.util.List;

/** The format of all data files in a table's directory. */
interface TableFormat {
    /** Describes the table that {@code files}, at least one, make up, and adds those that it cannot read to {@code unreadableFiles}. */
    TableContents loadContents(
            TableDirectory directory,
            TableDeclaration declaration,
            List<FileEntry> files,
            UnreadableFiles unreadableFiles);

    BatchSource openSplit(TableDirectory directory, Split split, ScanRequest request);
}
