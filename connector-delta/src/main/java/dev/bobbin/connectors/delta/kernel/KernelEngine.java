package dev.bobbin.connectors.delta.kernel;

import com.google.common.base.Throwables;
import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.spi.ConnectorErrorCode;
import io.delta.kernel.data.ColumnVector;
import io.delta.kernel.data.ColumnarBatch;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.engine.ExpressionHandler;
import io.delta.kernel.engine.FileSystemClient;
import io.delta.kernel.engine.JsonHandler;
import io.delta.kernel.engine.ParquetHandler;
import io.delta.kernel.exceptions.UnsupportedProtocolVersionException;
import io.delta.kernel.exceptions.UnsupportedTableFeatureException;
import io.delta.kernel.expressions.Expression;
import io.delta.kernel.expressions.ExpressionEvaluator;
import io.delta.kernel.expressions.Literal;
import io.delta.kernel.expressions.Predicate;
import io.delta.kernel.expressions.PredicateEvaluator;
import io.delta.kernel.types.BooleanType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.StructType;
import java.util.Collections;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The services that Kernel needs to list a table's files. It gets no filter, so it evaluates only literals.
 *
 * @param heapListener see {@link CommitReader}
 */
public record KernelEngine(KernelFileSystem fileSystem, LongConsumer heapListener)
        implements Engine, ExpressionHandler {
    /** Runs {@code call} for the table at {@code location}, and converts Kernel's exceptions to named errors. */
    public static <T> T translateErrors(String location, Supplier<T> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            for (Throwable cause : Throwables.getCausalChain(e)) {
                Throwables.throwIfInstanceOf(cause, BobbinException.class);
                Throwables.throwIfInstanceOf(cause, CancellationException.class);
            }
            boolean isUnsupported =
                    e instanceof UnsupportedTableFeatureException || e instanceof UnsupportedProtocolVersionException;
            throw new BobbinException(
                    isUnsupported ? StandardErrorCode.NOT_SUPPORTED : ConnectorErrorCode.DELTA_LAKE_INVALID_TABLE,
                    "Cannot read the Delta table %s: %s"
                            .formatted(
                                    location,
                                    String.valueOf(Throwables.getRootCause(e).getMessage())
                                            .replace(KernelFileSystem.ROOT, location)),
                    e);
        }
    }

    @Override
    public FileSystemClient getFileSystemClient() {
        return fileSystem;
    }

    @Override
    public JsonHandler getJsonHandler() {
        return new CommitReader(fileSystem, heapListener);
    }

    @Override
    public ParquetHandler getParquetHandler() {
        return new CheckpointReader(fileSystem);
    }

    @Override
    public ExpressionHandler getExpressionHandler() {
        return this;
    }

    @Override
    public ExpressionEvaluator getEvaluator(StructType schema, Expression expression, DataType type) {
        Object value = ((Literal) expression).getValue();
        return new ExpressionEvaluator() {
            @Override
            public ColumnVector eval(ColumnarBatch input) {
                return new ObjectVector(type, Collections.nCopies(input.getSize(), value));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public PredicateEvaluator getPredicateEvaluator(StructType schema, Predicate predicate) {
        throw new UnsupportedOperationException();
    }

    @Override
    public ColumnVector createSelectionVector(boolean[] values, int start, int end) {
        return new ObjectVector(
                BooleanType.BOOLEAN,
                IntStream.range(start, end).mapToObj(index -> values[index]).toList());
    }
}
