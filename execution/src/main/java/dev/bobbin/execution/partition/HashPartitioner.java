package dev.bobbin.execution.partition;

import com.google.common.primitives.Ints;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Buffers;
import dev.bobbin.core.vector.PartitionHasher;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.plan.stage.StageOutput;
import java.util.List;

/** Assigns rows to buckets by the top bits of the key hash. */
public final class HashPartitioner implements Partitioner {
    private final StageOutput.Hash output;
    private final int[] keyColumns;
    private final List<Type> keyTypes;
    private final PartitionHasher hasher = new PartitionHasher();
    private long[] hashes = new long[0];
    private int nullRowCount;

    public HashPartitioner(StageOutput.Hash output, List<Type> types) {
        this.output = output;
        keyColumns = Ints.toArray(output.keys());
        keyTypes = output.keys().stream().map(types::get).toList();
    }

    @Override
    public int getPartitionCount() {
        return 1 << output.getHashBits();
    }

    @Override
    public void assignPartitions(Batch batch, int[] partitions) {
        int rowCount = batch.rowCount();
        hashes = Buffers.ensureLength(hashes, rowCount);
        Batch keys = batch.selectColumns(keyColumns);
        hasher.hashRows(keyTypes, keys, hashes);
        // Two shifts, because a shift by 64 would leave the hash unchanged.
        int shift = Long.SIZE - 1 - output.getHashBits();
        for (int row = 0; row < rowCount; row++) {
            partitions[row] = (int) (hashes[row] >>> 1 >>> shift);
        }
        for (Vector key : keys.columns()) {
            if (output.spreadNulls() && key.mayHaveNulls()) {
                spreadNulls(key, partitions);
            }
        }
    }

    private void spreadNulls(Vector key, int[] partitions) {
        int mask = getPartitionCount() - 1;
        for (int row = 0; row < key.size(); row++) {
            if (key.isNull(row)) {
                partitions[row] = nullRowCount++ & mask;
            }
        }
    }
}
