package dev.bobbin.worker;

import com.google.common.collect.Sets;
import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.Split;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;

/** The fingerprints of the files that one morsel's output depends on. */
final class MorselFiles {
    private final Set<Split> ownSplits = Sets.newIdentityHashSet();
    private final Set<FileFingerprint> ownFiles = new LinkedHashSet<>();
    private final Set<FileFingerprint> sharedFiles;

    /** @param sharedFiles those of the stage's shared inputs, which may have been loaded by an attempt that never reports them */
    MorselFiles(Set<FileFingerprint> sharedFiles) {
        this.sharedFiles = sharedFiles;
    }

    void addFile(MorselInputs inputs, Split split, FileFingerprint file) {
        if (ownSplits.isEmpty()) {
            inputs.splits().values().forEach(ownSplits::addAll);
        }
        (ownSplits.contains(split) ? ownFiles : sharedFiles).add(file);
    }

    Stream<FileFingerprint> streamFiles() {
        return Stream.concat(ownFiles.stream(), sharedFiles.stream());
    }
}
