package dev.bobbin.spool.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.spool.SavedObject;
import dev.bobbin.spool.format.BlockChecksums;
import dev.bobbin.spool.format.BlockEntry;
import dev.bobbin.spool.format.ObjectIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The blocks and the index of a tiny object, which travel with control messages to spare its consumer a spool read. It is a
 * cache and no replica: the object is saved like any other, and the copy counts only if it has the logged checksum.
 */
public record InlineCopy(@JsonValue byte[] bytes) {
    /** Stands for an object without a copy. */
    public static final InlineCopy NONE = new InlineCopy(new byte[0]);

    static final int MAX_BYTES = 4 << 10;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public InlineCopy {}

    /** Returns the blocks that a {@link BlockReader} would, or empty unless this is an intact copy of {@code object}. */
    public Optional<List<Block>> findBlocks(ObjectRange range, int partitionStart, int partitionEnd) {
        SavedObject object = range.object();
        if (bytes.length <= object.sizeBytes()) {
            return Optional.empty();
        }
        ByteBuffer content = ByteBuffer.wrap(bytes);
        ObjectIndex index = new ObjectIndex(content.duplicate().position((int) object.sizeBytes()));
        if (!matchesObject(index, object)) {
            return Optional.empty();
        }
        BlockChecksums checksums = new BlockChecksums(object.attemptId());
        List<Block> blocks = new ArrayList<>();
        long offset = 0;
        for (int number = 0; number < (bytes.length - object.sizeBytes()) / ObjectIndex.ENTRY_BYTES; number++) {
            BlockEntry entry = index.getEntry(number);
            ByteBuffer data = content.slice((int) index.getOffset(number), entry.sizeBytes());
            if (!checksums.matches(entry, data)) {
                return Optional.empty();
            }
            if (entry.partition() >= partitionStart && entry.partition() < partitionEnd) {
                if (entry.overlaps(offset, range.byteStart(), range.byteEnd())) {
                    blocks.add(new Block(range.objectIndex(), offset, entry.partition(), entry.rowCount(), data));
                }
                offset += entry.sizeBytes();
            }
        }
        return Optional.of(blocks);
    }

    private static boolean matchesObject(ObjectIndex index, SavedObject object) {
        try {
            return index.createHeader(object.attemptId(), object.partitionCount())
                    .toSavedObject(object.replicas())
                    .equals(object);
        } catch (BobbinException _) {
            return false;
        }
    }
}
