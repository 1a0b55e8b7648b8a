package dev.bobbin.control;

import dev.bobbin.spool.AttemptIdColumns;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.SpoolEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Objects of one stage, by column. The leader sends them to every worker, so each takes about 25 bytes.
 *
 * @param replicaNodeIndexes the indexes in {@code nodes} of the first object's replicas, then of the second's, and so on
 */
public record SavedObjectColumns(
        AttemptIdColumns attemptIds,
        List<SpoolEndpoint> nodes,
        int[] replicaCounts,
        int[] replicaNodeIndexes,
        long[] sizesBytes,
        long[] rowCounts,
        int[] partitionCounts,
        long[] checksums) {
    /** @param objects at least one */
    public static SavedObjectColumns of(List<SavedObject> objects) {
        Map<SpoolEndpoint, Integer> nodeIndexes = new LinkedHashMap<>();
        int[] replicaNodeIndexes = objects.stream()
                .flatMap(object -> object.replicas().stream())
                .mapToInt(node -> nodeIndexes.computeIfAbsent(node, _ -> nodeIndexes.size()))
                .toArray();
        return new SavedObjectColumns(
                AttemptIdColumns.of(objects.stream().map(SavedObject::attemptId).toList()),
                List.copyOf(nodeIndexes.keySet()),
                objects.stream().mapToInt(object -> object.replicas().size()).toArray(),
                replicaNodeIndexes,
                objects.stream().mapToLong(SavedObject::sizeBytes).toArray(),
                objects.stream().mapToLong(SavedObject::rowCount).toArray(),
                objects.stream().mapToInt(SavedObject::partitionCount).toArray(),
                objects.stream().mapToLong(SavedObject::checksum).toArray());
    }

    public List<SavedObject> toList() {
        List<SavedObject> objects = new ArrayList<>(attemptIds.size());
        int position = 0;
        for (int index = 0; index < attemptIds.size(); index++) {
            List<SpoolEndpoint> replicas = new ArrayList<>(replicaCounts[index]);
            while (replicas.size() < replicaCounts[index]) {
                replicas.add(nodes.get(replicaNodeIndexes[position++]));
            }
            objects.add(new SavedObject(
                    attemptIds.get(index),
                    replicas,
                    sizesBytes[index],
                    rowCounts[index],
                    partitionCounts[index],
                    checksums[index]));
        }
        return objects;
    }

    /** Returns a copy of a stage's winners, in which each of these objects replaces that of its task. */
    public List<SavedObject> replaceIn(List<SavedObject> winners) {
        List<SavedObject> updated = new ArrayList<>(winners);
        toList().forEach(object -> updated.set(object.attemptId().taskId().taskIndex(), object));
        return updated;
    }
}
