package dev.bobbin.connectors.files;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.bobbin.filesystem.FileEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a large Parquet table's schema. It stays small, and an update reads only the footers of changed blocks of the listing.
 *
 * @param location the table's directory
 * @param listedEpochMillis the start of the complete listing that it describes, or 0 if it describes only a part
 * @param blockDigests those of the blocks whose files {@code sources} represents
 */
record SchemaIndex(
        String location,
        long listedEpochMillis,
        @Nullable FileEntry declaration,
        SchemaSources sources,
        List<Long> blockDigests) {
    private static final int MEAN_BLOCK_FILE_COUNT = 256;

    static SchemaIndex createEmpty(String location) {
        return new SchemaIndex(location, 0, null, new SchemaSources(List.of(), List.of()), List.of());
    }

    /** Returns the files from which the table's columns can be derived. */
    List<FileEntry> listDefiningFiles() {
        return Stream.concat(sources.files().stream(), Stream.ofNullable(declaration))
                .toList();
    }

    /** A file's name decides whether it ends a block, so an added or removed file leaves the distant blocks unchanged. */
    static List<List<FileEntry>> divideIntoBlocks(List<FileEntry> files) {
        List<List<FileEntry>> blocks = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= files.size(); end++) {
            long hash = Hashing.murmur3_128()
                    .hashUnencodedChars(files.get(end - 1).location())
                    .asLong();
            if (end == files.size() || hash % MEAN_BLOCK_FILE_COUNT == 0) {
                blocks.add(files.subList(start, end));
                start = end;
            }
        }
        return blocks;
    }

    /** The digest covers the varying columns, because a block must be inspected again for a column that has begun to vary. */
    static long digestBlock(List<FileEntry> block, SchemaSources sources) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        sources.varyingColumns().forEach(name -> hasher.putInt(name.length()).putUnencodedChars(name));
        block.forEach(file -> hasher.putUnencodedChars(file.location())
                .putLong(file.sizeBytes())
                .putUnencodedChars(file.version()));
        return hasher.hash().asLong();
    }
}
