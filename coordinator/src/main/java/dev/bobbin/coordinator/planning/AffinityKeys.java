package dev.bobbin.coordinator.planning;

import com.google.common.graph.Traverser;
import com.google.common.hash.Hashing;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.node.TableScan;
import dev.bobbin.plan.stage.Split;
import dev.bobbin.plan.stage.Stage;
import dev.bobbin.spi.ReadLatency;
import dev.bobbin.spi.memory.SavedRows;
import dev.bobbin.spi.registry.Catalogs;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Computes the keys by which tasks that read the same remote splits meet on one worker, and so in its data cache. */
final class AffinityKeys {
    private AffinityKeys() {}

    /**
     * Returns a key for each task, or none if the stage scans no remote table. A key is the smallest hash of the task's splits, so the
     * more splits two tasks share, the more likely their keys are equal, however their queries divide the table.
     */
    static int[] computeKeys(Stage stage, Catalogs catalogs) {
        Set<Integer> remoteInputIds = new HashSet<>();
        for (PlanNode node : Traverser.forTree(PlanNode::getInputs)
                .breadthFirst(stage.fragment().root())) {
            if (node instanceof TableScan scan
                    && !SavedRows.isSaved(scan.table())
                    && catalogs.getCatalog(scan.table().catalog()).getReadLatency(scan.table())
                            == ReadLatency.NETWORK) {
                remoteInputIds.add(scan.inputId());
            }
        }
        if (remoteInputIds.isEmpty()) {
            return new int[0];
        }
        int[] keys = new int[stage.morsels().size()];
        for (int index = 0; index < keys.length; index++) {
            var splits = stage.morsels().get(index).splits();
            keys[index] = remoteInputIds.stream()
                    .flatMap(inputId -> splits.getOrDefault(inputId, List.of()).stream())
                    .mapToInt(AffinityKeys::hashSplit)
                    .min()
                    .orElse(index);
        }
        return keys;
    }

    private static int hashSplit(Split split) {
        return Hashing.farmHashFingerprint64().hashBytes(split.payload()).asInt();
    }
}
