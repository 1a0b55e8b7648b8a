package dev.bobbin.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.serialization.RecordCodec;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Value;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.InputFile;
import dev.bobbin.filesystem.LocalStorage;
import dev.bobbin.formats.footer.FooterCache;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.plan.expression.Expression;
import dev.bobbin.plan.expression.Expressions;
import dev.bobbin.plan.expression.Operators;
import dev.bobbin.plan.node.Pushdown;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.spi.Catalog;
import dev.bobbin.spi.ColumnBounds;
import dev.bobbin.spi.FilterResult;
import dev.bobbin.spi.ScanRequest;
import dev.bobbin.spi.Table;
import dev.bobbin.spi.io.MountChecks;
import dev.bobbin.spi.split.SplitPacks;
import dev.bobbin.testing.ExpectedFailure;
import dev.bobbin.testkit.DuckDb;
import dev.bobbin.testkit.Scans;
import dev.bobbin.testkit.TestPredicates;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares tables whose footers the coordinator does not hold with those of a catalog that holds all. */
class LargeTableTest {
    private static final List<String> FILE_QUERIES = List.of(
            "SELECT 1::INTEGER AS id",
            "SELECT NULL::INTEGER AS id",
            "SELECT 2::SMALLINT AS id",
            "SELECT 2.5::DOUBLE AS id",
            "SELECT NULL::VARCHAR AS id, 'x' AS note",
            "SELECT 3::INTEGER AS id, NULL::INTEGER AS note",
            "SELECT 4::INTEGER AS id, 1::BIGINT AS day",
            "SELECT []::INTEGER[] AS tags, {'x': 1, 'y': NULL::INTEGER} AS point",
            "SELECT ['t'] AS tags, {'x': NULL::INTEGER, 'y': 'a'} AS point",
            "SELECT 'a' AS id, 1 AS unused WHERE false");

    private static final String DECLARATION = """
            {"columns": {"id": "integer", "day": "bigint"}, "inferColumns": false, "partitionColumns": ["day"]}""";

    @TempDir
    static Path templates;

    @TempDir
    Path root;

    private final Queue<String> openedFiles = new ConcurrentLinkedQueue<>();
    private final AtomicInteger listedFileCount = new AtomicInteger();

    @BeforeAll
    static void writeTemplates() throws IOException {
        for (int index = 0; index < FILE_QUERIES.size(); index++) {
            DuckDb.writeParquet(templates.resolve(index + ".parquet"), FILE_QUERIES.get(index), "");
        }
    }

    @Test
    void anotherCoordinatorReadsOnlyNewAndSelectedFooters() throws IOException {
        writePartitions(40);
        var _ = getTable(createIndexedCatalog());
        Files.delete(root.resolve("s/t/day=0/a.parquet"));
        var _ = copyTemplate(0, "day=40/a");
        Catalog standby = createIndexedCatalog();
        openedFiles.clear();

        assertThat(Scans.readRows(standby, planPartition(standby, 7)))
                .containsExactly(List.of(Value.of(1), Value.of(7)));
        Table table = getTable(standby);
        Table limited = table.applyLimit(new Pushdown.RowLimit(1)).orElseThrow();

        assertThat(Scans.readRows(standby, limited)).containsExactly(List.of(Value.of(1), Value.of(1)));
        assertThat(table.hasExactRowCount()).isTrue();
        assertThat(table.getRowCount()).isEqualTo(40);
        assertThat(openedFiles).allMatch(location -> location.matches(".*(day=(1|7|40)/|_indexes).*"));
    }

    /** The planning time grows with the footers that the coordinator reads, and reaches its limit at about 100,000. */
    @Test
    @ExpectedFailure("first-query-reads-every-footer")
    void firstQueryOfAnInferredTableIsPlannedFromASampleOfFooters() throws IOException {
        writePartitions(300);

        Table table = getTable(createIndexedCatalog());
        assertThat(table.listSplits(table.getColumns(), Expression.TRUE)).isNotEmpty();

        assertThat(openedFiles.size()).isLessThan(300);
    }

    @Test
    void fullScanIsPlannedFromASampleOfFooters() throws IOException {
        writePartitions(300);
        var _ = getTable(createIndexedCatalog());
        Catalog standby = createIndexedCatalog();
        openedFiles.clear();

        Table table = getTable(standby);
        List<Split> splits = table.listSplits(table.getColumns(), Expression.TRUE);

        assertThat(openedFiles).hasSizeLessThan(70);
        assertThat(splits).hasSize(10);
        assertThat(splits.stream().mapToInt(split -> split.payload().length).sum())
                .isLessThan(300 * 50);
        assertThat(table.findColumnBounds(table.getColumns().getLast()))
                .contains(new ColumnBounds(Value.of(0), Value.of(299)));
        assertThat(table.findColumnBounds(table.getColumns().getFirst())).isEmpty();
        Catalog reference = Scans.createFilesCatalog(root);
        ScanRequest request = ScanRequest.ofColumns(table.getColumns());
        assertThat(SplitPacks.unpackSplits(splits))
                .hasSize(300)
                .flatMap(split -> Scans.readRows(standby.openSplit(table.getHandle(), split, request)))
                .isEqualTo(Scans.readRows(reference, getTable(reference)));
    }

    @Test
    void coordinatorPrunesOnlyForASelectiveFilter() throws IOException {
        writePartitions(20);
        var _ = copyTemplate(2, "day=7/b");
        Table table = getTable(createIndexedCatalog());
        IntFunction<List<Split>> lister = id -> table.listSplits(
                Scans.getColumns(table, "id"),
                TestPredicates.compare(Operators.EQUAL, 0, SimpleType.INTEGER, Value.of(id)));

        assertThat(lister.apply(1)).singleElement().matches(Split::packed);
        assertThat(lister.apply(2))
                .map(ParquetSplit::decode)
                .singleElement()
                .isInstanceOfSatisfying(
                        ParquetSplit.RowGroupSplit.class,
                        split -> assertThat(split.file().path()).isEqualTo("day=7/b.parquet"));
    }

    @Test
    void partsOfAFileHaveEachRowGroupOnce() throws IOException {
        writePartitions(2);
        Path path = root.resolve("s/t/day=2/groups.parquet");
        DuckDb.writeParquet(path, "SELECT range::INTEGER AS id FROM range(25000)", "ROW_GROUP_SIZE 2048");
        Catalog catalog = createIndexedCatalog();
        Table table = getTable(catalog);
        FileEntry entry = new LocalStorage().describeFile(path.toString());
        DataFile file = new DataFile("day=2/groups.parquet", entry.sizeBytes(), entry.version());

        for (int partCount : List.of(1, 5, 30)) {
            List<List<Value>> rows = new ArrayList<>();
            for (int index = 0; index < partCount; index++) {
                Split split =
                        new Split(1, 1, RecordCodec.encode(new ParquetSplit.FilePartSplit(file, index, partCount)));
                rows.addAll(Scans.readRows(catalog.openSplit(
                        table.getHandle(), split, ScanRequest.ofColumns(Scans.getColumns(table, "id")))));
            }
            assertThat(rows)
                    .isEqualTo(IntStream.range(0, 25_000)
                            .mapToObj(id -> List.of(Value.of(id)))
                            .toList());
        }
    }

    @Test
    void splitsOfUnevenFilesCoverEachOnceInOrder() {
        Random random = new Random(1);
        List<FileEntry> files = IntStream.range(0, 2000)
                .mapToObj(index -> new FileEntry("/t/ü" + index, 1L << random.nextInt(31), "v" + index))
                .toList();
        TableDirectory directory = new TableDirectory("/t", TextOptions.UNDECLARED, false, null, null);

        List<ParquetSplit> parts = new FileSplits(directory, 1, 1)
                .planSplits(files)
                .flatMap(listed -> SplitPacks.unpackSplits(List.of(listed.split())).stream())
                .map(ParquetSplit::decode)
                .toList();

        assertThat(parts)
                .isEqualTo(files.stream()
                        .flatMap(file -> {
                            int partCount = (int) Math.ceilDiv(file.sizeBytes(), 128L << 20);
                            return IntStream.range(0, partCount)
                                    .mapToObj(index -> new ParquetSplit.FilePartSplit(
                                            directory.toDataFile(file), index, partCount));
                        })
                        .toList());
    }

    @Test
    void limitBeyondTheHeldFootersIsLeftToTheEngine() throws IOException {
        writePartitions(3);

        assertThat(getTable(createIndexedCatalog()).applyLimit(new Pushdown.RowLimit(2)))
                .isEmpty();
    }

    @Test
    void changesInTheSelectedPartitionAndTheDeclarationAreSeenAtOnce() throws IOException {
        writePartitions(3);
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);
        for (int template = 0; template < FILE_QUERIES.size(); template++) {
            Path file = copyTemplate(template, "day=9/" + template);
            assertSamePartition(catalog, 9);
            Files.delete(file);
            assertSamePartition(catalog, 9);
        }
        Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"id\": \"varchar\"}}");
        assertSamePartition(catalog, 1);
    }

    @Test
    void newColumnAndPartitionTypeInAnotherPartitionAreSeenAtOnce() throws IOException {
        writePartitions(3);
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);

        var _ = copyTemplate(4, "day=2/new");
        assertThat(Scans.describeColumns(planPartition(catalog, 1))).isEqualTo("id integer, note varchar, day bigint");

        var _ = copyTemplate(0, "day=latest/a");
        assertSamePartition(catalog, 1);
    }

    @Test
    void rewrittenTableLosesItsPreviousTypes() throws IOException {
        Path source = copyTemplate(3, "day=0/a");
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);

        Files.delete(source);
        writePartitions(3);

        assertSamePartition(catalog, 1);
    }

    @Test
    void partitionValueOfAnotherTypeIsNotPruned() throws IOException {
        writePartitions(3);
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);

        var _ = copyTemplate(0, "day=02/a");

        assertSamePartition(catalog, 1);
    }

    @Test
    void columnIsInspectedOnceItsDeclarationIsRemoved() throws IOException {
        writePartitions(3);
        DuckDb.writeParquet(root.resolve("s/t/day=0/a.parquet"), "SELECT NULL::DOUBLE AS id", "");
        // Without a NULL, DuckDB would write a required column, and so another schema than above.
        DuckDb.writeParquet(root.resolve("s/t/day=1/a.parquet"), "SELECT unnest([2.5::DOUBLE, NULL]) AS id", "");
        Path declaration = Files.writeString(root.resolve("s/t/_schema.json"), "{\"columns\": {\"id\": \"double\"}}");
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);

        Files.delete(declaration);

        assertSamePartition(catalog, 2);
        assertSamePartition(catalog, 1);
    }

    @Test
    void pathOfAnUnreadableFileDeterminesPartitionTypes() throws IOException {
        writePartitions(3);
        Files.writeString(copyTemplate(0, "day=latest/a"), "an incomplete Parquet file");

        assertThat(Scans.describeColumns(getTable(createIndexedCatalog()))).isEqualTo("id integer, day varchar");
    }

    @Test
    void unreadableFileFailsOnlyTheScansOfItsPartition() throws IOException {
        writePartitions(3);
        Files.writeString(copyTemplate(0, "day=2/b"), "an incomplete Parquet file");
        Catalog catalog = createIndexedCatalog();
        Table table = getTable(catalog);

        assertThat(Scans.readRows(catalog, selectPartition(table, 1))).hasSize(1);
        assertThat(table.hasExactRowCount()).isFalse();
        assertThat(table.applyFilter(createDayFilter(table, 2))).isEmpty();
        assertThatThrownBy(() -> Scans.readRows(catalog, table)).hasMessageContaining("day=2/b.parquet");
    }

    @Test
    void newFileThatContradictsItsDirectoryIsRead() throws IOException {
        writePartitions(3);
        Catalog catalog = createIndexedCatalog();
        var _ = getTable(catalog);
        DuckDb.writeParquet(root.resolve("s/t/day=2/new.parquet"), "SELECT 1 AS id, 1::BIGINT AS day", "");

        assertThat(readDay(catalog, 1)).hasSize(2);
    }

    @Test
    void declaredTableListsOnlyTheDirectoriesThatItReads() throws IOException {
        writePartitions(40);
        Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
        Catalog catalog = createIndexedCatalog();

        assertThat(readDay(catalog, 7)).containsExactly(List.of(Value.of(1), Value.of(7)));
        Table limited = getTable(catalog).applyLimit(new Pushdown.RowLimit(1)).orElseThrow();

        assertThat(Scans.readRows(catalog, limited)).containsExactly(List.of(Value.of(1), Value.of(0)));
        assertThat(openedFiles).allMatch(location -> location.matches(".*(day=[07]/|_schema.json).*"));
        assertThat(listedFileCount).as("the declaration and two data files").hasValue(3);
        assertThat(readDay(catalog, 99)).isEmpty();
        assertThat(Scans.readRows(catalog, getTable(catalog))).hasSize(40);
    }

    @Test
    void declaredPartitionColumnComesOnlyFromThePath() throws IOException {
        writePartitions(3);
        DuckDb.writeParquet(root.resolve("s/t/day=2/hour=1/new.parquet"), "SELECT 5 AS id, 1::BIGINT AS day", "");
        for (Catalog catalog : List.of(createIndexedCatalog(), Scans.createFilesCatalog(root))) {
            assertThat(readDay(catalog, 1)).hasSize(2);

            Path declaration = Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
            assertThat(readDay(catalog, 1)).hasSize(1);
            assertThat(readDay(catalog, 2)).contains(List.of(Value.of(5), Value.of(2)));
            assertThat(Scans.readRows(catalog, getTable(catalog))).contains(List.of(Value.of(5), Value.of(2)));

            Files.delete(declaration);
            assertThat(readDay(catalog, 1)).hasSize(2);
        }
    }

    @Test
    void workerRejectsAValueThatContradictsTheDeclaration() throws IOException {
        writePartitions(3);
        var _ = copyTemplate(3, "day=2/fraction");
        Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
        Catalog catalog = createIndexedCatalog();

        assertThat(readDay(catalog, 1)).hasSize(1);
        assertThatThrownBy(() -> readDay(catalog, 2))
                .hasMessageContaining("fraction.parquet")
                .isInstanceOfSatisfying(
                        BobbinException.class,
                        error -> assertThat(error.getFailure().name()).isEqualTo("FILE_SCHEMA_MISMATCH"));
    }

    @Test
    void limitOfADeclaredTableSkipsEmptyDirectories() throws IOException {
        Files.createDirectories(root.resolve("s/t/day=0"));
        Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
        Catalog catalog = Scans.createFilesCatalog(root);
        assertThat(Scans.readRows(catalog, getTable(catalog))).isEmpty();

        var _ = copyTemplate(0, "day=1/a");
        var _ = copyTemplate(0, "day=2/a");

        assertThat(Scans.readRows(
                        catalog,
                        getTable(catalog).applyLimit(new Pushdown.RowLimit(2)).orElseThrow()))
                .hasSize(2);
        assertThat(getTable(catalog).applyLimit(new Pushdown.RowLimit(3))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "metadata/v1.metadata.json, Iceberg",
        "manifest/manifest-list-00000000-0000-0000-0000-000000000000-1, Paimon"
    })
    void limitOfADeclaredTableRejectsATransactionalFormat(String markerPath, String format) throws IOException {
        var _ = copyTemplate(0, "data/day=0/a");
        Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
        Path marker = root.resolve("s/t/" + markerPath);
        Files.createDirectories(marker.getParent());
        Files.writeString(marker, "{}");

        assertThatThrownBy(() -> getTable(createIndexedCatalog()).applyLimit(new Pushdown.RowLimit(1)))
                .hasMessageContaining("holds a table of " + format);
    }

    @Test
    void incompleteDeclarationOfPartitionColumnsIsRejected() throws IOException {
        writePartitions(1);
        for (String declaration : List.of(
                DECLARATION.replace("false", "true"),
                DECLARATION.replace("[\"day", "[\"month"),
                DECLARATION.replace("false", "false, \"format\": \"csv\""))) {
            Files.writeString(root.resolve("s/t/_schema.json"), declaration);

            assertThatThrownBy(() -> getTable(createIndexedCatalog()))
                    .hasMessageContainingAll("is invalid", "partitionColumns");
        }
    }

    @Test
    void scansOfOneQuerySeeOneVersionOfADirectory() throws IOException {
        writePartitions(3);
        Files.writeString(root.resolve("s/t/_schema.json"), DECLARATION);
        Table table = getTable(Scans.createFilesCatalog(root));
        assertThat(selectPartition(table, 1).getRowCount()).isEqualTo(1);

        var _ = copyTemplate(0, "day=1/new");

        assertThat(selectPartition(table, 1).getRowCount()).isEqualTo(1);
        assertThat(table.getRowCount()).isEqualTo(3);
    }

    @Test
    void damagedIndexIsRebuilt() throws IOException {
        writePartitions(3);
        var _ = copyTemplate(4, "day=2/new");
        var _ = getTable(createIndexedCatalog());
        Path index = Path.of(Iterables.getOnlyElement(new LocalStorage().listFiles(root + "/_indexes"))
                .location());
        Files.writeString(index, "damaged");

        assertSamePartition(createIndexedCatalog(), 1);
        assertThat(index).doesNotExist();
    }

    /** The first file has no value, so the type of the others counts only once a later file makes the column vary. */
    @Test
    void indexedFilesAreInspectedAgainWhenAColumnBeginsToVary() throws IOException {
        for (int index = 0; index < 20; index++) {
            var _ = copyTemplate(index == 1 ? 0 : 1, "day=0/" + index);
        }
        var _ = getTable(createIndexedCatalog());
        var _ = copyTemplate(2, "day=1/a");

        assertThat(Scans.describeColumns(getTable(createIndexedCatalog()))).isEqualTo("id integer, day bigint");
    }

    @Test
    void updatesMatchACompleteLoadUnderRandomChanges() throws IOException {
        writePartitions(2);
        Random random = new Random(1);
        List<Path> files = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            if (files.size() > random.nextInt(16)) {
                Files.delete(files.remove(random.nextInt(files.size())));
            } else {
                String hour = List.of("", "hour=1/", "hour=01/", "hour=__HIVE_DEFAULT_PARTITION__/")
                        .get(random.nextInt(4));
                files.add(copyTemplate(
                        random.nextInt(FILE_QUERIES.size()), "day=" + random.nextInt(4) + "/" + hour + step));
            }
            Catalog catalog = createIndexedCatalog();
            assertThat(catalog.findTableDefinition(Scans.SESSION, "s", "t")).isPresent();
            assertSamePartition(catalog, random.nextInt(4));
        }
    }

    private void assertSamePartition(Catalog catalog, int day) {
        Catalog reference = Scans.createFilesCatalog(root);
        Table expected = getTable(reference);
        Table actual = getTable(catalog);

        assertThat(actual.getAllColumns()).isEqualTo(expected.getAllColumns());
        assertThat(actual.getRowCount()).isEqualTo(expected.getRowCount());
        assertThat(Scans.readRows(catalog, actual)).isEqualTo(Scans.readRows(reference, expected));
        assertThat(planPartition(catalog, day).getRowCount())
                .isEqualTo(planPartition(reference, day).getRowCount());
        assertThat(readDay(catalog, day)).isEqualTo(readDay(reference, day));
    }

    /** Each row group has one day, so pruning leaves exactly the matching rows. */
    private static List<List<Value>> readDay(Catalog catalog, int day) {
        Table table = planPartition(catalog, day);
        Pushdown.Selection filter = createDayFilter(table, day);
        ScanRequest all = ScanRequest.ofColumns(table.getColumns());
        Expression predicate = Expressions.mapColumns(
                filter.predicate(), _ -> all.columns().indexOf(filter.columns().getFirst()));
        return Scans.readRows(
                catalog, table, new ScanRequest(all.columns(), all.outputColumns(), List.of(), predicate, _ -> {}));
    }

    private static Table planPartition(Catalog catalog, int day) {
        return selectPartition(getTable(catalog), day);
    }

    private static Table selectPartition(Table table, int day) {
        return table.applyFilter(createDayFilter(table, day))
                .map(FilterResult::table)
                .orElse(table);
    }

    private static Pushdown.Selection createDayFilter(Table table, int day) {
        List<Column> columns = Scans.getColumns(table, "day");
        Type type = columns.getFirst().type();
        Value value = type == SimpleType.BIGINT ? Value.of(day) : Value.of(String.valueOf(day));
        return new Pushdown.Selection(columns, TestPredicates.compare(Operators.EQUAL, 0, type, value));
    }

    private static Table getTable(Catalog catalog) {
        return Scans.getTable(catalog, "s", "t");
    }

    private void writePartitions(int dayCount) throws IOException {
        for (int day = 0; day < dayCount; day++) {
            var _ = copyTemplate(0, "day=" + day + "/a");
        }
    }

    private Path copyTemplate(int template, String name) throws IOException {
        Path file = root.resolve("s/t/" + name + ".parquet");
        Files.createDirectories(file.getParent());
        return Files.copy(templates.resolve(template + ".parquet"), file);
    }

    private Catalog createIndexedCatalog() {
        LocalStorage local = new LocalStorage();
        FileStorage recording = Reflection.newProxy(FileStorage.class, (_, method, arguments) -> {
            try {
                Object result = method.invoke(local, arguments);
                if (result instanceof InputFile file) {
                    openedFiles.add(file.getEntry().location());
                } else if (method.getName().equals("listFiles")) {
                    listedFileCount.addAndGet(((List<?>) result).size());
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        return new FilesCatalog(
                "files",
                recording,
                root.toString(),
                new FooterCache(),
                MountChecks.NONE,
                true,
                new LargeTableSettings(root + "/_indexes", 1, LargeTableSettings.DEFAULT.maxSearchedBytes()));
    }
}
