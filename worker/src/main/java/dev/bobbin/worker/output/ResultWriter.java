package dev.bobbin.worker.output;

import dev.bobbin.core.result.ResultEncoder;
import dev.bobbin.core.result.StoredPage;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import java.util.List;

/** Writes the query's result, with one partition for each page. */
final class ResultWriter implements OutputWriter {
    private final ResultEncoder encoder;

    private int pageCount;

    ResultWriter(List<Type> types, BlockSink sink) {
        encoder = new ResultEncoder(
                types,
                page -> sink.accept(
                        pageCount++, page.rowCount(), StoredPage.create(page).encode()));
    }

    @Override
    public void add(Batch batch) {
        encoder.add(batch);
    }

    @Override
    public int finish() {
        encoder.finish();
        return pageCount;
    }
}
