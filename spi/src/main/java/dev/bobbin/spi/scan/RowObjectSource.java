package dev.bobbin.spi.scan;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.core.type.Column;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BooleanVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Adapts an iterator that has one object for each row. */
public final class RowObjectSource<R> implements ColumnSource {
    private final Iterator<R> iterator;
    private final List<Column> columns;
    private final List<BiConsumer<R, VectorBuilder>> appenders;
    private final Runnable closer;
    private final ToLongFunction<R> rowSizer;
    private final List<R> batch = new ArrayList<>();

    /** @param createAppender returns what appends a column's value in a row to a builder of the column's type */
    public RowObjectSource(
            Iterator<R> iterator,
            List<Column> columns,
            Function<Column, BiConsumer<R, VectorBuilder>> createAppender,
            Runnable closer) {
        this(iterator, columns, createAppender, closer, _ -> 0);
    }

    /** @param rowSizer returns a row's size in bytes, for rows that may be long */
    public RowObjectSource(
            Iterator<R> iterator,
            List<Column> columns,
            Function<Column, BiConsumer<R, VectorBuilder>> createAppender,
            Runnable closer,
            ToLongFunction<R> rowSizer) {
        this.rowSizer = rowSizer;
        this.iterator = iterator;
        this.columns = columns;
        this.appenders = columns.stream().map(createAppender).toList();
        this.closer = closer;
    }

    @Override
    public int advance() {
        batch.clear();
        long sizeBytes = 0;
        while (batch.size() < Batch.TARGET_ROW_COUNT && sizeBytes < TARGET_COLUMN_BYTES && iterator.hasNext()) {
            batch.add(iterator.next());
            sizeBytes += rowSizer.applyAsLong(batch.getLast());
        }
        return batch.size();
    }

    @Override
    public Vector readColumn(int column, int @Nullable [] rows, int count) {
        VectorBuilder builder = VectorBuilder.create(columns.get(column).type(), count);
        BiConsumer<R, VectorBuilder> appender = appenders.get(column);
        for (int i = 0; i < count; i++) {
            appender.accept(batch.get(rows == null ? i : rows[i]), builder);
        }
        return builder.build();
    }

    @Override
    public FlaggedValues readFlaggedColumn(int column, int @Nullable [] rows, int count) {
        VectorBuilder builder = VectorBuilder.create(columns.get(column).type(), count);
        boolean[] flags = new boolean[count];
        for (int i = 0; i < count; i++) {
            try {
                appenders.get(column).accept(batch.get(rows == null ? i : rows[i]), builder);
            } catch (BobbinException e) {
                if (!e.getFailure().hasCode(ConnectorErrorCode.FILE_CORRUPT)
                        && !e.getFailure().hasCode(StandardErrorCode.TYPE_MISMATCH)) {
                    throw e;
                }
                builder.appendNull();
                flags[i] = true;
            }
        }
        return new FlaggedValues(builder.build(), new BooleanVector(count, flags, null));
    }

    @Override
    public void close() {
        closer.run();
    }
}
