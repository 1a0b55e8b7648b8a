package dev.bobbin.connectors.files;

import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.filesystem.DirectoryFilter;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.parquet.ColumnBinding;
import dev.bobbin.formats.parquet.ParquetFooter;
import dev.bobbin.formats.parquet.RowGroupSource;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.TableContents;
import dev.bobbin.spi.scan.ColumnRange;
import dev.bobbin.spi.scan.EmptySource;
import dev.bobbin.spi.scan.RangePruner;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Directories of Parquet files. */
final class ParquetFormat implements TableFormat {
    private final FileStorage storage;
    private final ContentHashes hashes;
    private final FooterCache footers;
    private final FileSelections selections;
    private final SchemaIndexer indexer;

    ParquetFormat(FileStorage storage, ContentHashes hashes, FooterCache footers, LargeTableSettings settings) {
        this.hashes = hashes;
        this.storage = storage;
        this.footers = footers;
        selections = new FileSelections(storage, footers, settings.maxFooterCount());
        indexer = new SchemaIndexer(storage, settings.indexLocation());
    }

    @Override
    public TableContents loadContents(
            TableDirectory directory,
            TableDeclaration declaration,
            List<FileEntry> files,
            UnreadableFiles unreadableFiles) {
        if (files.size() > selections.getMaxFileCount() && !directory.requiresFooters()) {
            return loadLargeTable(directory, declaration, files, unreadableFiles);
        }
        List<ParquetFile> readableFiles = selections.loadFooters(directory, files, unreadableFiles);
        unreadableFiles.requireReadableFile(files.size());
        ParquetSchema schema = SchemaUnion.inferSchema(storage, directory, declaration, readableFiles, files);
        List<ParquetFile> tableFiles = readableFiles.stream()
                .map(file -> new ParquetFile(schema.directory(), file.entry(), file.footer()))
                .toList();
        return new ParquetTable(storage, schema, tableFiles, unreadableFiles);
    }

    /** See {@link DeclaredTable}. */
    TableContents openDeclaredTable(
            TableDirectory directory,
            TableDeclaration declaration,
            BiFunction<String, DirectoryFilter, List<FileEntry>> lister) {
        ParquetSchema schema =
                new ParquetSchema(directory, declaration.resolveColumns(Map.of(), List.of()), Map.of(), Map.of());
        return new DeclaredTable(storage, selections, schema, lister);
    }

    private LargeParquetTable loadLargeTable(
            TableDirectory directory,
            TableDeclaration declaration,
            List<FileEntry> files,
            UnreadableFiles unreadableFiles) {
        SchemaIndex index = indexer.updateIndex(directory.location(), files, unreadableFiles);
        unreadableFiles.requireReadableFile(files.size());
        List<ParquetFile> sources = SchemaSources.loadSources(files, index, entries -> {
            UnreadableFiles unreadableSources = new UnreadableFiles();
            List<ParquetFile> loaded = selections.loadFooters(directory, entries, unreadableSources);
            unreadableSources.requireEmpty();
            return loaded;
        });
        ParquetSchema schema = SchemaUnion.inferSchema(storage, directory, declaration, sources, files);
        Set<Column> pathColumns = Stream.concat(
                        schema.columns().stream(), schema.directory().getHiddenColumns().stream())
                .filter(column ->
                        sources.stream().allMatch(file -> file.findField(column).isEmpty()))
                .collect(Collectors.toSet());
        int[] readableIndexes =
                IntStream.range(0, files.size()).filter(index::hasEntry).toArray();
        return new LargeParquetTable(
                selections,
                schema,
                pathColumns::contains,
                IntStream.of(readableIndexes).mapToObj(files::get).toList(),
                IntStream.of(readableIndexes).mapToLong(index::getRowCount).toArray(),
                unreadableFiles);
    }

    @Override
    public BatchSource openSplit(TableDirectory directory, Split split, ScanRequest request) {
        return switch (ParquetSplit.decode(split)) {
            case ParquetSplit.RowGroupSplit target -> {
                FileEntry entry = directory.toEntry(target.file());
                if (!mayMatchPath(directory, entry, request)) {
                    yield new EmptySource();
                }
                ParquetFooter footer = footers.getFooter(storage, entry);
                if (footer.contentHash() != target.footerHash()) {
                    throw entry.createChangedError();
                }
                BatchSource rows = createOpener(new ParquetFile(directory, entry, footer), request)
                        .apply(footer.rowGroups().get(target.rowGroupIndex()));
                yield directory.mayHaveCopies()
                        ? hashes.addReport(rows, split, entry, target.file(), request.progressListener())
                        : rows;
            }
            case ParquetSplit.FilePartSplit part -> {
                FileEntry entry = directory.toEntry(part.file());
                if (!mayMatchPath(directory, entry, request)) {
                    yield new EmptySource();
                }
                ParquetFooter footer = footers.getFooter(storage, entry);
                yield new SourceSequence<>(
                        part.selectRowGroups(footer.rowGroups()),
                        createOpener(new ParquetFile(directory, entry, footer), request));
            }
        };
    }

    /** A column of the file takes precedence over a key in its path, unless that is declared. */
    private static boolean mayMatchPath(TableDirectory directory, FileEntry file, ScanRequest request) {
        return RangePruner.mayMatchSplit(
                request,
                column -> directory.isDeclaredPathColumn(column)
                        ? ColumnRange.of(directory.getPartition(file).getValue(column, file))
                        : ColumnRange.UNKNOWN);
    }

    private Function<ParquetFooter.RowGroup, BatchSource> createOpener(ParquetFile file, ScanRequest request) {
        List<ColumnBinding> bindings = file.bindColumns(request.columns());
        return rowGroup -> RowGroupSource.openScan(storage, file.entry(), rowGroup, bindings, request);
    }
}
