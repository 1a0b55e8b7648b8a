package dev.bobbin.connectors.files;

import dev.bobbin.connectors.ScanRequest;
import dev.bobbin.connectors.TableContents;
import dev.bobbin.connectors.storage.FileEntry;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.plan.stage.Split;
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
