package dev.bobbin.connectors.delta.kernel;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.filesystem.FileStream;
import dev.bobbin.spi.scan.ColumnSource;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.types.StructType;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonParser;

/**
 * Reads the JSON files of a log.
 *
 * @param heapListener receives the bytes that Kernel keeps for each added or removed file until its replay ends
 */
record CommitReader(KernelFileSystem fileSystem, LongConsumer heapListener) implements JsonHandler {
    /** An entry of a hash set with a parsed URI, without the two copies of its text. */
    private static final int FILE_KEY_BYTES = 200;

    @Override
    public CloseableIterator<ColumnarBatch> readJsonFiles(
            CloseableIterator<FileStatus> files, StructType schema, Optional<Predicate> predicate) throws IOException {
        List<FileStatus> requested = files.toInMemoryList();
        if (requested.stream().anyMatch(file -> file.getPath().endsWith("/_last_checkpoint"))) {
            // This hint may be newer than the listing. Without it, Kernel takes the listing's last complete checkpoint.
            throw new FileNotFoundException();
        }
        return Utils.flatten(Utils.toCloseableIterator(requested.iterator()).map(file -> readFile(file, schema)));
    }

    private CloseableIterator<ColumnarBatch> readFile(FileStatus file, StructType schema) {
        checkArgument(file.getSize() > 0, "The log file %s is empty", file.getPath());
        FileStream input = new FileStream(fileSystem.storage().openFile(fileSystem.getEntry(file)));
        Supplier<JsonParser> parser = Suppliers.memoize(() -> LogJson.createParser(input));
        return new ActionBatchIterator(schema, () -> readActions(parser.get(), schema), input::close);
    }

    private List<Object> readActions(JsonParser parser, StructType schema) {
        List<Object> actions = new ArrayList<>();
        long endOffset = parser.currentLocation().getByteOffset() + ColumnSource.TARGET_COLUMN_BYTES;
        while (actions.size() < Batch.TARGET_ROW_COUNT
                && parser.currentLocation().getByteOffset() < endOffset) {
            Map<String, Object> action = LogJson.readNextObject(parser, name -> schema.indexOf(name) >= 0);
            if (action == null) {
                break;
            }
            for (Object content : action.values()) {
                if (content instanceof Map<?, ?> fields && fields.get("path") instanceof String path) {
                    heapListener.accept(FILE_KEY_BYTES + 2L * path.length());
                }
            }
            actions.add(action);
        }
        return actions;
    }

    @Override
    public ColumnarBatch parseJson(ColumnVector texts, StructType schema, Optional<ColumnVector> selection) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeJsonFileAtomically(String path, CloseableIterator<Row> rows, boolean overwrite) {
        throw new UnsupportedOperationException();
    }
}
