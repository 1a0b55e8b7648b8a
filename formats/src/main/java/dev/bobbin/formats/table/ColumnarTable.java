package dev.bobbin.formats.table;

import dev.bobbin.core.type.Column;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.spi.TableContents;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A table whose rows are exactly those of some Parquet or ORC files, so that another table can refer to them. */
public interface ColumnarTable {
    /** @param binder takes the footer of {@code entry} */
    record ListedFile(FileEntry entry, Function<ParquetFooter, ColumnarFile> binder) {}

    record FileListing(List<Column> partitionColumns, List<ListedFile> files) {}

    /** Returns this table with timestamps of at least microseconds, if it rounds them to fewer digits. */
    default Optional<TableContents> findUnroundedTable() {
        return Optional.empty();
    }

    /** Lists all files without opening them. It throws if one is in another format, or is known to be unreadable. */
    FileListing listColumnarFiles();
}
