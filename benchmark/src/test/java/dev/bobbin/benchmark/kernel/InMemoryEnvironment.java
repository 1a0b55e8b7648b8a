package dev.bobbin.benchmark.kernel;

import dev.bobbin.core.codec.BlockSource;
import dev.bobbin.core.id.QueryId;
import dev.bobbin.core.id.TaskId;
import dev.bobbin.core.session.Session;
import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.Batch;
import dev.bobbin.core.vector.BatchSource;
import dev.bobbin.execution.operator.Sources;
import dev.bobbin.execution.task.MorselEnvironment;
import dev.bobbin.execution.task.SpillSpace;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.plan.stage.MorselInputs;
import dev.bobbin.spi.registry.Catalogs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The environment of a task whose inputs are batches in memory, and which has enough memory not to spill. */
final class InMemoryEnvironment implements MorselEnvironment {
    private final List<List<Batch>> inputs = new ArrayList<>();

    ExchangeRead addInput(List<Type> types, List<Batch> batches) {
        inputs.add(batches);
        int id = inputs.size() - 1;
        return new ExchangeRead(
                id, id, types, IntStream.range(0, types.size()).boxed().toList());
    }

    MorselInputs getInputs() {
        return new MorselInputs(
                Map.of(),
                IntStream.range(0, inputs.size())
                        .boxed()
                        .collect(Collectors.toMap(id -> id, _ -> ExchangeSlice.ofPartition(0))),
                0);
    }

    @Override
    public TaskId getTaskId() {
        return new TaskId(new QueryId("query_benchmark"), 0, 0);
    }

    @Override
    public Session getSession() {
        return Session.of("benchmark", null, null, 0);
    }

    @Override
    public Catalogs getCatalogs() {
        return Catalogs.of(Map.of());
    }

    @Override
    public SpillSpace getSpillSpace() {
        return () -> {
            throw new IllegalStateException("A kernel benchmark must not spill");
        };
    }

    @Override
    public BlockSource openBlocks(ExchangeRead read, ExchangeSlice slice) {
        throw new UnsupportedOperationException("The inputs are not encoded, so a slice cannot have buckets");
    }

    @Override
    public BatchSource openExchange(ExchangeRead read, ExchangeSlice slice) {
        return Sources.of(inputs.get(read.stageId()));
    }

    @Override
    public void yieldIfNeeded() {}

    @Override
    public void addFailureAction(Runnable action) {}

    @Override
    public void reportProgress(double fraction) {}

    @Override
    public <T> T await(CompletableFuture<T> future) {
        return future.join();
    }
}
