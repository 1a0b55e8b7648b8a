package dev.bobbin.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.bobbin.plan.stage.FileFingerprint;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.plan.stage.Split;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MorselFilesTest {
    @Test
    void everyAttemptReportsTheFilesOfSharedInputs() {
        Set<FileFingerprint> sharedFiles = new HashSet<>();
        Split ownSplit = new Split(1, 1, new byte[0]);
        MorselInputs inputs = new MorselInputs(Map.of(0, List.of(ownSplit)), Map.of(), 1);
        FileFingerprint ownFile = new FileFingerprint("/own", 1, 0);
        FileFingerprint sharedFile = new FileFingerprint("/shared", 2, 0);
        MorselFiles loader = new MorselFiles(sharedFiles);

        loader.addFile(inputs, ownSplit, ownFile);
        loader.addFile(inputs, new Split(1, 1, new byte[0]), sharedFile);

        assertThat(loader.streamFiles()).containsExactly(ownFile, sharedFile);
        assertThat(new MorselFiles(sharedFiles).streamFiles()).containsExactly(sharedFile);
    }
}
