package dev.bobbin.connectors.iceberg.scan;

import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.split.SplitListing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;

/**
 * Plans the files of one scan in groups of manifests. Only the files of the groups in progress are on the heap as objects.
 *
 * @param batchObserver gets each planned file once, on any thread and concurrently
 */
record FilePlanner(
        Schema schema,
        ManifestScanner manifests,
        ManifestScanner.PreparedScan scan,
        Predicate<String> includesFile,
        Set<Integer> keyFieldIds,
        Consumer<List<DataFile>> batchObserver) {
    private static final int MIN_GROUP_FILE_COUNT = 10_000;

    /** The library reads all delete manifests for each group, so a group has this many data files for each delete file. */
    private static final int GROUP_FILES_PER_DELETE_FILE = 4;

    private static final int MAX_CONCURRENT_GROUP_COUNT = 8;
    private static final int MAX_CONCURRENT_FILE_COUNT = 200_000;

    /** Enough files to amortize a parallel task for each column (journal/iceberg-commits.md). */
    private static final int FILES_PER_BATCH = 1024;

    /** So many files of one of several groups occupy a cluster without a split for each row group. */
    private static final int MIN_COARSE_FILE_COUNT = 2000;

    private static final long COARSE_SPLIT_BYTES = 64 << 20;

    /** @param fileCountListener gets the number of further planned files, on the calling thread */
    PlannedFiles planFiles(ManifestSelection selection, IntConsumer fileCountListener) {
        List<ManifestSelection> groups = selection.divideByFileCount(
                Math.max(MIN_GROUP_FILE_COUNT, GROUP_FILES_PER_DELETE_FILE * manifests.countDeleteFiles()));
        if (groups.size() <= 1) {
            return PlannedFiles.of(listFiles(selection, fileCountListener), 0);
        }
        int concurrency = Math.clamp(
                (long) MAX_CONCURRENT_FILE_COUNT * groups.size() / selection.countFiles(),
                1,
                MAX_CONCURRENT_GROUP_COUNT);
        List<PlannedFiles> parts = new ArrayList<>();
        Queue<CompletableFuture<PlannedFiles>> running = new ArrayDeque<>();
        try {
            while (parts.size() < groups.size()) {
                while (running.size() < concurrency && parts.size() + running.size() < groups.size()) {
                    ManifestSelection group = groups.get(parts.size() + running.size());
                    running.add(SplitListing.loadInBackground(() -> planGroup(group)));
                }
                parts.add(BackgroundIo.awaitCancellably(running.element()));
                var _ = running.remove();
                fileCountListener.accept(parts.getLast().fileCount());
            }
        } finally {
            running.forEach(part -> part.cancel(true));
        }
        return PlannedFiles.concatenate(parts);
    }

    private PlannedFiles planGroup(ManifestSelection group) {
        List<PlannedFiles.FileSplits> files = listFiles(group, _ -> {});
        return PlannedFiles.of(files, files.size() < MIN_COARSE_FILE_COUNT ? 0 : COARSE_SPLIT_BYTES);
    }

    private List<PlannedFiles.FileSplits> listFiles(ManifestSelection group, IntConsumer fileCountListener) {
        List<PlannedFiles.FileSplits> files = new ArrayList<>();
        List<DataFile> batch = new ArrayList<>();
        Runnable reportBatch = () -> {
            fileCountListener.accept(batch.size());
            batchObserver.accept(batch);
            batch.clear();
        };
        scan.forEachFile(group, task -> {
            if (includesFile.test(task.file().location())) {
                files.add(new PlannedFiles.FileSplits(
                        task.file().recordCount(),
                        SplitPlanner.createSplits(schema, task, manifests, keyFieldIds),
                        FileBucket.listBuckets(task)));
                batch.add(task.file());
                if (batch.size() == FILES_PER_BATCH) {
                    reportBatch.run();
                }
            }
        });
        reportBatch.run();
        return files;
    }
}
