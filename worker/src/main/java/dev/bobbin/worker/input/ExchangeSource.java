package dev.bobbin.worker.input;

import dev.bobbin.core.codec.BlockSource;
import dev.bobbin.core.codec.FrameRange;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.execution.task.MorselEnvironment;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import java.nio.ByteBuffer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a slice of a saved stage from the spool, and checks its rows and bytes against the counts that were written. */
public final class ExchangeSource extends BlockSource {
    /** A report takes about as long as decoding a block of a few rows. */
    private static final int BYTES_PER_REPORT = 16 << 10;

    private final int stageId;
    private final MorselEnvironment environment;
    private final DoubleConsumer progressListener;
    private final SliceBlocks reader;
    private long expectedRowCount;
    private long readBytes;
    private long reportedBytes = -BYTES_PER_REPORT;

    public ExchangeSource(
            ExchangeRead read, SliceBlocks reader, MorselEnvironment environment, DoubleConsumer progressListener) {
        super(read.savedTypes(), read.outputColumns());
        stageId = read.stageId();
        this.environment = environment;
        this.progressListener = progressListener;
        this.reader = reader;
    }

    @Override
    protected @Nullable ByteBuffer nextBlock() {
        checkCount(getDecodedRowCount(), expectedRowCount, "rows");
        ExchangeSlice slice = reader.getSlice();
        long sizeBytes = slice.sizeBytes();
        SliceBlocks.SliceBlock next = reader.readBlock();
        if (next == null) {
            if (sizeBytes != ExchangeSlice.UNKNOWN_SIZE) {
                checkCount(readBytes, sizeBytes, "bytes");
            }
            progressListener.accept(1);
            return null;
        }
        FrameRange range = FrameRange.select(next.block().data(), next.getStart(slice), next.getEnd(slice));
        expectedRowCount += next.block().rowCount() - range.omittedRowCount();
        long overlapBytes = next.getOverlapBytes(slice);
        readBytes += overlapBytes;
        if (readBytes - reportedBytes > BYTES_PER_REPORT) {
            reportedBytes = readBytes;
            progressListener.accept((readBytes - overlapBytes / 2.0) / sizeBytes);
            environment.yieldIfNeeded();
        }
        return range.frames();
    }

    private void checkCount(long count, long expectedCount, String unit) {
        if (count != expectedCount) {
            throw new BobbinException(
                    InputErrorCode.EXCHANGE_ROW_COUNT_MISMATCH,
                    "Read %s %s from stage %s, expected %s".formatted(count, unit, stageId, expectedCount));
        }
    }

    @Override
    public void close() {
        reader.close();
    }
}
