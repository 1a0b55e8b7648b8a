package dev.bobbin.connectors.iceberg.deletion;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a garbage record stands for, before the check of references.
 *
 * @param levels in the order of deletion. A file goes before the one that refers to it, so that a repetition finds what is left.
 * @param foreignUuids by location, of the metadata files of other tables and views in the same metadata directory
 * @param ownedDirectory the location of a dropped table or view if Bobbin chose a unique name for it
 * @param unreferencedFiles those in {@code ownedDirectory}, which are garbage only if no other table or view shares it
 * @param isComplete false if {@code levels} lacks the files of unreadable manifests
 */
record DeletionPlan(
        List<Set<String>> levels,
        Map<String, String> foreignUuids,
        @Nullable String ownedDirectory,
        Set<String> unreferencedFiles,
        boolean isComplete) {
    static final DeletionPlan EMPTY = ofFiles(Set.of(), Map.of());

    static DeletionPlan ofFiles(Set<String> files, Map<String, String> foreignUuids) {
        return new DeletionPlan(List.of(files), foreignUuids, null, Set.of(), true);
    }

    Stream<String> streamFiles() {
        return Stream.concat(unreferencedFiles.stream(), levels.stream().flatMap(Set::stream));
    }
}
