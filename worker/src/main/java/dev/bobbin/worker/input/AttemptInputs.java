package dev.bobbin.worker.input;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.plan.node.ExchangeRead;
import dev.bobbin.plan.node.PlanNode;
import dev.bobbin.plan.stage.ExchangeSlice;
import dev.bobbin.spool.client.SpoolClient;
import dev.bobbin.worker.input.FetchPlanner.FetchKey;
import dev.bobbin.worker.input.FetchPool.Claim;
import java.time.Duration;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The exchange inputs of one attempt. Its morsels read them from common fetches, which start before the morsels do. */
public final class AttemptInputs {
    /** A morsel then streams its input, since those that hold the memory may run for long. */
    private static final Duration MAX_MEMORY_WAIT = Duration.ofSeconds(5);

    /**
     * @param inputs by stage ID
     * @param slices each morsel's slices, by input ID. They are accessed only if {@code root} reads an exchange.
     */
    public record Source(PlanNode root, IntFunction<SavedInput> inputs, List<Map<Integer, ExchangeSlice>> slices) {}

    private final FetchPool pool;
    private final Source source;
    private final Supplier<SpoolClient> spool;
    private final Supplier<List<Map<Integer, FetchKey>>> keysByMorsel;

    /** By morsel offset. It is null until the fetches are planned. */
    @GuardedBy("this")
    private @Nullable List<Claim> claims;

    @GuardedBy("this")
    private final BitSet openedMorsels = new BitSet();

    @GuardedBy("this")
    private int morselLimit = Integer.MAX_VALUE;

    private volatile boolean prefetches;

    public AttemptInputs(FetchPool pool, Source source, Supplier<SpoolClient> spool) {
        this.pool = pool;
        this.source = source;
        this.spool = spool;
        keysByMorsel = Suppliers.memoize(() ->
                FetchPlanner.planFetches(source.root(), source.inputs(), source.slices(), pool.getMaxClaimBytes()));
    }

    /** A failure of the prefetch recurs when a morsel opens its input, and is reported then. */
    public void startPrefetch() {
        prefetches = true;
        var _ = CompletableFuture.runAsync(this::getClaims, pool.getExecutor());
    }

    private List<Claim> getClaims() {
        List<Map<Integer, FetchKey>> keys = keysByMorsel.get();
        synchronized (this) {
            if (claims == null) {
                claims = pool.addClaims(Lists.transform(keys, Map::values), spool.get(), prefetches && morselLimit > 0);
                dropMorsels(morselLimit);
            }
            return claims;
        }
    }

    /** Releases the input of the morsels from {@code morselOffset} on. One that is reading keeps it until its end. */
    public synchronized void dropMorsels(int morselOffset) {
        morselLimit = Math.min(morselLimit, morselOffset);
        for (int offset = morselOffset; claims != null && offset < claims.size(); offset++) {
            if (!openedMorsels.get(offset)) {
                pool.releaseClaim(claims.get(offset));
            }
        }
    }

    /**
     * The caller closes the result at the morsel's end, after its readers.
     *
     * @param waiter blocks until a future is complete, and throws its failure
     */
    public MorselInputs openMorsel(int morselOffset, Consumer<CompletableFuture<?>> waiter) {
        Claim claim = getClaims().get(morselOffset);
        synchronized (this) {
            openedMorsels.set(morselOffset);
        }
        return new MorselInputs(claim, keysByMorsel.get().get(morselOffset), waiter);
    }

    /** Only the morsel's thread uses it. */
    public final class MorselInputs implements AutoCloseable {
        private final Claim claim;
        private final Map<Integer, FetchKey> keys;
        private final Consumer<CompletableFuture<?>> waiter;
        private @Nullable Map<FetchKey, FetchedSlice> fetches;

        private MorselInputs(Claim claim, Map<Integer, FetchKey> keys, Consumer<CompletableFuture<?>> waiter) {
            this.claim = claim;
            this.keys = keys;
            this.waiter = waiter;
        }

        /** Streams a slice that no fetch contains, such as a piece of a shared input. */
        public SliceBlocks openSlice(ExchangeRead read, ExchangeSlice slice) {
            SavedInput input = source.inputs().apply(read.stageId());
            FetchKey key = keys.get(read.inputId());
            FetchedSlice fetched = key != null && key.input().equals(input) && FetchPlanner.contains(key.slice(), slice)
                    ? pinFetches().get(key)
                    : null;
            return fetched == null
                    ? new SliceReader(input, slice, spool.get(), waiter)
                    : new FetchedBlocks(slice, fetched.awaitPart(slice, waiter));
        }

        /** Returns no fetch if the memory has stayed full. */
        private Map<FetchKey, FetchedSlice> pinFetches() {
            if (fetches == null) {
                CompletableFuture<Map<FetchKey, FetchedSlice>> grant = pool.pinClaim(claim)
                        .completeOnTimeout(Map.of(), MAX_MEMORY_WAIT.toMillis(), TimeUnit.MILLISECONDS);
                waiter.accept(grant);
                fetches = grant.join();
                fetches.values().forEach(FetchedSlice::start);
                if (fetches.isEmpty()) {
                    close();
                }
            }
            return fetches;
        }

        @Override
        public void close() {
            pool.releaseClaim(claim);
        }
    }

    private record FetchedBlocks(ExchangeSlice slice, Iterator<SliceBlock> blocks) implements SliceBlocks {
        @Override
        public ExchangeSlice getSlice() {
            return slice;
        }

        @Override
        public @Nullable SliceBlock readBlock() {
            return blocks.hasNext() ? blocks.next() : null;
        }

        @Override
        public void close() {}
    }
}
