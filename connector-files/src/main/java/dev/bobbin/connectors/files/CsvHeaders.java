package dev.bobbin.connectors.files;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.Texts;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.formats.text.CsvRecords;
import dev.bobbin.formats.text.TextOptions;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares the detected headers of a table's CSV files. One that shares too few names with the others may be a data row. */
final class CsvHeaders {
    private final ListMultimap<Set<String>, FileEntry> filesByHeader = LinkedListMultimap.create();

    void addFile(FileEntry file, Set<String> names) {
        Set<String> header =
                Sets.difference(names, Set.of(CsvRecords.UNNAMED_COLUMN)).immutableCopy();
        if (!header.isEmpty()) {
            filesByHeader.put(header, file);
        }
    }

    /**
     * Adds to {@code unreadableFiles} each file that no chain of shared names connects to the most frequent header, and returns
     * whether there is one. Fails unless they are a minority, since the table's columns are then unknown.
     */
    boolean rejectUnrelatedFiles(UnreadableFiles unreadableFiles) {
        if (filesByHeader.isEmpty()) {
            return false;
        }
        Set<String> reference = Collections.max(
                filesByHeader.keySet(),
                Comparator.comparingInt(header -> filesByHeader.get(header).size()));
        Set<String> relatedNames = new HashSet<>(reference);
        List<Set<String>> unrelatedHeaders = new ArrayList<>(filesByHeader.keySet());
        for (int previousCount = 0; previousCount < relatedNames.size(); ) {
            previousCount = relatedNames.size();
            unrelatedHeaders.stream()
                    .filter(header -> isRelated(header, relatedNames))
                    .forEachOrdered(relatedNames::addAll);
            unrelatedHeaders.removeIf(relatedNames::containsAll);
        }
        int unrelatedCount = unrelatedHeaders.stream()
                .mapToInt(header -> filesByHeader.get(header).size())
                .sum();
        for (Set<String> header : unrelatedHeaders) {
            for (FileEntry file : filesByHeader.get(header)) {
                BobbinException error = createError(file, header, reference);
                if (2 * unrelatedCount >= filesByHeader.size()) {
                    throw error;
                }
                unreadableFiles.addFile(file, error);
            }
        }
        return unrelatedCount > 0;
    }

    /** Two data rows often share one value, such as a status. */
    private static boolean isRelated(Set<String> header, Set<String> relatedNames) {
        int sharedCount = Sets.intersection(header, relatedNames).size();
        return sharedCount > 1 || 2 * sharedCount >= Math.min(header.size(), relatedNames.size());
    }

    private BobbinException createError(FileEntry file, Set<String> header, Set<String> reference) {
        return new BobbinException(
                ConnectorErrorCode.FILE_CORRUPT,
                "The header %s of file %s shares too few names with the header %s of file %s, so one may be a data row; if both are headers, set header to true in %s"
                        .formatted(
                                Texts.truncate(header.toString(), 300, "..."),
                                file.location(),
                                Texts.truncate(reference.toString(), 300, "..."),
                                filesByHeader.get(reference).getFirst().location(),
                                TextOptions.DECLARATION_FILE_NAME));
    }
}
