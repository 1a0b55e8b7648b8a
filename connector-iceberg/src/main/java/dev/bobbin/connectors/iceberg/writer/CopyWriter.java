package dev.bobbin.connectors.iceberg.writer;

import com.google.common.hash.Hashing;
import dev.bobbin.connectors.iceberg.deletion.RealLocations;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.Value;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.spi.write.TableWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes rows whose last column is the location of their source file. A file's name identifies its source, so that no later import adds that again. */
public final class CopyWriter implements TableWriter {
    private static final Pattern COPY_NAME = Pattern.compile("(copy_[0-9a-f]{32}_)[^/]*$");

    private final Function<String, TableWriter> writerOpener;
    private final RealLocations realLocations = new RealLocations();
    private final List<TableWriter> writers = new ArrayList<>();
    private final List<byte[]> files = new ArrayList<>();
    private @Nullable Value currentSource;

    /** @param writerOpener takes the tag for the names of the writer's files */
    public CopyWriter(Function<String, TableWriter> writerOpener) {
        this.writerOpener = writerOpener;
    }

    /** Returns the part of a name that identifies the source file at {@code realLocation}. */
    public static String createSourceTag(String realLocation) {
        return "copy_%s_".formatted(Hashing.murmur3_128().hashUnencodedChars(realLocation));
    }

    public static Optional<String> findSourceTag(String location) {
        Matcher name = COPY_NAME.matcher(location);
        return name.find() ? Optional.of(name.group(1)) : Optional.empty();
    }

    @Override
    public void append(Batch batch) {
        Vector sources = batch.getColumn(batch.columns().length - 1);
        for (int start = 0, end = 1; start < batch.rowCount(); start = end++) {
            Value source = sources.getValue(start);
            while (end < batch.rowCount() && sources.getValue(end).equals(source)) {
                end++;
            }
            if (!source.equals(currentSource)) {
                finishSource();
                writers.add(writerOpener.apply(createSourceTag(realLocations.resolveFile(source.toString()))));
                currentSource = source;
            }
            Vector[] columns = new Vector[batch.columns().length - 1];
            int firstRow = start;
            int rowCount = end - start;
            Arrays.setAll(columns, column -> batch.getColumn(column).slice(firstRow, rowCount));
            writers.getLast().append(new Batch(rowCount, columns));
        }
    }

    private void finishSource() {
        if (currentSource != null) {
            files.addAll(writers.getLast().finish());
            currentSource = null;
        }
    }

    @Override
    public List<byte[]> finish() {
        finishSource();
        return List.copyOf(files);
    }

    @Override
    public long getWrittenBytes() {
        return writers.stream().mapToLong(TableWriter::getWrittenBytes).sum();
    }

    @Override
    public void abort() {
        writers.reversed().forEach(TableWriter::abort);
    }
}
