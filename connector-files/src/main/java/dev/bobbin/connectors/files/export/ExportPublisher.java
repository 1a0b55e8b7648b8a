package dev.bobbin.connectors.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.filesystem.FileStorage;
import dev.bobbin.filesystem.StorageErrors;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.spi.ConnectorErrorCode;
import dev.bobbin.spi.io.ParallelLoader;
import dev.bobbin.spi.write.CommitFence;
import dev.bobbin.spi.write.CommitResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Claims an export's directory, moves the winners' files there, records that it is complete, and moves {@code _SUCCESS} there.
 *
 * <p>A call may be paused before any request. So every file except the claim is moved from the staging directory, and is staged before
 * a fence. That directory is emptied before {@code _SUCCESS} appears, and is removed with the table's directory, after which no late move
 * has a source. A late claim is removed by the call that wrote it.
 */
record ExportPublisher(FileStorage storage, String key, Export export) {
    private static final int MAX_CONCURRENT_MOVES = 256;

    private record Move(String source, String target) {}

    CommitResult publishFiles(List<StagedFile> written, CommitFence fence) {
        DirectoryClaim claim = new DirectoryClaim(
                key,
                Math.max(written.size(), 1),
                written.stream().mapToLong(StagedFile::rowCount).sum(),
                Hashing.sha256()
                        .hashString(String.join("\n", Lists.transform(written, StagedFile::location)), UTF_8)
                        .toString());
        ExportFormat format = export.createFormat();
        String successFile = stageFile(export.getMarkerPrefix(), new byte[0]);
        String declaration = format.findDeclaration()
                .map(json -> stageFile(export.getStagedPrefix(), json.getBytes(UTF_8)))
                .orElse(null);
        List<String> parts = written.isEmpty()
                ? List.of(new ExportWriter(storage, export, Long.MAX_VALUE).writeEmptyFile())
                : Lists.transform(written, StagedFile::location);
        List<String> ownFiles = new ArrayList<>(written.isEmpty() ? parts : List.of());
        ownFiles.add(successFile);
        Optional.ofNullable(declaration).ifPresent(ownFiles::add);

        Optional<CommitResult> result;
        try {
            result = acquireDirectory(claim, written, fence);
        } catch (RuntimeException e) {
            deleteIfPermitted(() -> storage.deleteFiles(ownFiles));
            removeUnusedClaim();
            throw e;
        }
        if (result.isPresent()) {
            deleteIfPermitted(() -> storage.deleteFiles(ownFiles));
            export.deleteEmptyDirectories(storage);
            return result.get();
        }
        if (declaration != null) {
            moveFile(new Move(declaration, export.directory() + "/" + TextOptions.DECLARATION_FILE_NAME));
        }
        var _ = ParallelLoader.loadCancellably(
                IntStream.range(0, parts.size())
                        .mapToObj(index -> new Move(
                                parts.get(index),
                                String.format(
                                        Locale.ROOT,
                                        "%s/part-%05d-%s%s",
                                        export.directory(),
                                        index,
                                        key,
                                        format.getSuffix())))
                        .toList(),
                MAX_CONCURRENT_MOVES,
                this::moveFile);
        if (!DirectoryClaim.isPublished(storage, export.directory())) {
            if (countParts() < claim.fileCount() || !claim.equals(findClaim())) {
                throw new BobbinException(
                        ConnectorErrorCode.FILE_CHANGED,
                        "Files were removed from %s during the export's commit".formatted(export.directory()));
            }
            storage.createFileIfAbsent(getCompletionRecord(), successFile.getBytes(UTF_8));
            markPublished(storage.describeFile(getCompletionRecord()));
        }
        return new CommitResult.Committed(claim.rowCount());
    }

    /** Returns the outcome of the export, or empty if the directory has {@code claim} and the files remain to be moved. */
    private Optional<CommitResult> acquireDirectory(DirectoryClaim claim, List<StagedFile> written, CommitFence fence) {
        // A claim precedes the first move, so it is read after both listings.
        Set<String> staged = storage.listAllFiles(export.stagingDirectory()).keySet();
        boolean isEmpty = storage.listFiles(export.directory(), name -> !name.startsWith("."))
                .isEmpty();
        DirectoryClaim winner = findClaim();
        // Without the record, no consumer has removed the published directory before those reads.
        Optional<FileEntry> completion = DirectoryClaim.findFile(storage, getCompletionRecord());
        if (completion.isPresent()) {
            markPublished(completion.get());
            return Optional.of(new CommitResult.Committed(claim.rowCount()));
        }
        if (claim.equals(winner)
                && !written.isEmpty()
                && written.stream().noneMatch(file -> staged.contains(file.location()))
                && countParts() == 0) {
            // The directory was removed just before the claim, so no call can move a part.
            fence.checkLeadership();
            DirectoryClaim.removeClaim(storage, export.directory());
            return Optional.of(createMissingFilesResult());
        }
        if (winner == null && isEmpty) {
            if (!staged.containsAll(Lists.transform(written, StagedFile::location))) {
                return Optional.of(createMissingFilesResult());
            }
            fence.checkLeadership();
            winner = claim.tryAcquire(storage, export.directory());
        }
        boolean isPublished = winner != null && DirectoryClaim.isPublished(storage, export.directory());
        if (winner != null && winner.key().equals(key) && isPublished) {
            return Optional.of(new CommitResult.Committed(winner.rowCount()));
        }
        if (claim.equals(winner)) {
            fence.checkLeadership();
            return Optional.empty();
        }
        boolean isUnfinished = winner != null && !isPublished;
        if (export.ignoresExisting()
                && !isUnfinished
                && !storage.listFiles(export.directory()).isEmpty()) {
            return Optional.of(new CommitResult.Committed(0));
        }
        return Optional.of(new CommitResult.Rejected(new BobbinException(
                StandardErrorCode.TABLE_ALREADY_EXISTS,
                "The directory %s %s"
                        .formatted(
                                export.directory(),
                                isUnfinished
                                        ? "has an unfinished export; delete it if that statement has failed"
                                        : "is not empty"))));
    }

    /** @param completion names the only file that may become {@code _SUCCESS}. If that file is gone, it has been moved. */
    private void markPublished(FileEntry completion) {
        String successFile = new String(DirectoryClaim.readContent(storage, completion), UTF_8);
        deleteIfPermitted(() -> export.deleteStagedFiles(storage, Set.of(successFile)));
        if (DirectoryClaim.findFile(storage, successFile).isPresent()) {
            moveFile(new Move(successFile, DirectoryClaim.getSuccessLocation(export.directory())));
            deleteIfPermitted(() -> storage.deleteFiles(List.of(successFile)));
        }
    }

    /** A live commit has a staged file or a part. Files move from the first listing to the second. */
    private void removeUnusedClaim() {
        if (storage.listAllFiles(export.stagingDirectory()).isEmpty() && countParts() == 0) {
            DirectoryClaim claim = findClaim();
            if (claim != null && claim.key().equals(key)) {
                DirectoryClaim.removeClaim(storage, export.directory());
            }
        }
        export.deleteEmptyDirectories(storage);
    }

    /** An export needs no permission to delete. Its staged files then stay, hidden. */
    private static void deleteIfPermitted(Runnable deletion) {
        try {
            deletion.run();
        } catch (BobbinException e) {
            if (!StorageErrors.isAccessDenied(e)) {
                throw e;
            }
        }
    }

    private String stageFile(String prefix, byte[] content) {
        String location = prefix + UUID.randomUUID();
        storage.createFileIfAbsent(location, content);
        return location;
    }

    private Move moveFile(Move move) {
        if (DirectoryClaim.findFile(storage, move.target()).isEmpty()) {
            storage.moveFile(move.source(), move.target());
        }
        return move;
    }

    private int countParts() {
        return storage.listFiles(export.directory(), name -> name.startsWith("part-") && name.contains(key))
                .size();
    }

    private @Nullable DirectoryClaim findClaim() {
        return DirectoryClaim.findClaim(storage, export.directory()).orElse(null);
    }

    private String getCompletionRecord() {
        return export.stateDirectory() + "/complete";
    }

    private CommitResult createMissingFilesResult() {
        return new CommitResult.Rejected(new BobbinException(
                ConnectorErrorCode.FILE_MISSING,
                "The coordinator does not see all files that the workers wrote to %s. Check that all nodes share its storage, and that no program has removed the directory"
                        .formatted(export.stagingDirectory())));
    }
}
