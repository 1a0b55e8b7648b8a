package dev.bobbin.execution.operator;

import dev.bobbin.core.type.SimpleType;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.execution.task.MorselContext;
import dev.bobbin.execution.task.OperatorContext;
import dev.bobbin.plan.node.TableWrite;
import dev.bobbin.spi.io.BackgroundIo;
import dev.bobbin.spi.write.TableWriter;
import java.util.List;
import java.util.stream.IntStream;

/** Writes all of its input to a table's files, and then returns their descriptions. */
public final class TableWriteOperator {
    private TableWriteOperator() {}

    public static BatchSource open(TableWrite node, BatchSource input, OperatorContext context) {
        return Sources.runAfter(Sources.defer(() -> Sources.split(writeFiles(node, input, context))), input::close);
    }

    private static Batch writeFiles(TableWrite node, BatchSource input, OperatorContext context) {
        MorselContext morsel = context.getMorsel();
        // The writer does not report its use, so it holds a fixed half and the operators below spill by the rest.
        long memoryLimitBytes = morsel.getMemoryLimitBytes() / 2;
        OperatorContext memory = context.createMemoryHolder();
        memory.setUsedBytes(memoryLimitBytes);
        TableWriter writer = morsel.getEnvironment()
                .getCatalogs()
                .getWritableCatalog(node.change().catalog())
                .openWriter(node.change(), memoryLimitBytes);
        morsel.getEnvironment().addFailureAction(writer::abort);
        int[] columns = IntStream.range(0, node.columnCount()).toArray();
        BackgroundIo.Waiter waiter = morsel.getEnvironment()::awaitStorage;
        Sources.drain(input, batch -> {
            BackgroundIo.runWithWaiter(waiter, () -> writer.append(batch.selectColumns(columns)));
            context.yieldIfNeeded();
        });
        List<Value.BytesValue> files = BackgroundIo.callWithWaiter(waiter, writer::finish).stream()
                .map(Value.BytesValue::new)
                .toList();
        morsel.getEnvironment().recordWrittenFiles(writer.getWrittenBytes());
        memory.finish();
        return new Batch(files.size(), Vector.of(SimpleType.VARBINARY, files));
    }
}
