package dev.bobbin.worker.input;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.bobbin.spool.client.SpoolClient;
import dev.bobbin.worker.input.FetchPlanner.FetchKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The input that a worker's morsels read from memory, within one bound. A running morsel pins all of its fetches at once, and any other
 * fetch can be evicted. So a morsel waits only for running ones that need no more memory, and there is no deadlock.
 */
public final class FetchPool {
    /** One part in this many is kept for small claims, so that a short query does not wait for long morsels. */
    private static final int RESERVE_DIVISOR = 8;

    private static final int SMALL_CLAIM_DIVISOR = 64;

    /** An attempt stops prefetching at one part in this many, since its later morsels may move to another worker. */
    private static final int LOOKAHEAD_DIVISOR = 8;

    /** More at once would only delay the fetch that is needed first. */
    private static final long MAX_LOADING_BYTES = 32 << 20;

    private static final class Fetch {
        final FetchKey key;
        int claimCount;
        int pinCount;

        /** A fetch that was used or evicted is loaded again only on demand. */
        boolean prefetchable = true;

        @Nullable
        FetchedSlice loaded;

        Fetch(FetchKey key) {
            this.key = key;
        }

        long getSizeBytes() {
            return key.slice().sizeBytes();
        }
    }

    /** The fetches that one morsel needs. */
    static final class Claim {
        private final List<Fetch> fetches;
        private final SpoolClient spool;
        private final CompletableFuture<Map<FetchKey, FetchedSlice>> grant = new CompletableFuture<>();
        private boolean pinned;
        private boolean released;

        private Claim(List<Fetch> fetches, SpoolClient spool) {
            this.fetches = fetches;
            this.spool = spool;
        }

        private long sumBytes(Predicate<Fetch> filter) {
            return fetches.stream()
                    .filter(filter)
                    .mapToLong(Fetch::getSizeBytes)
                    .sum();
        }
    }

    /** One attempt's claims that have not been prefetched, and the prefetched fetches that no morsel has used yet. */
    private record Lookahead(Deque<Claim> claims, Set<Fetch> unused) {}

    private final long capacityBytes;
    private final LongConsumer heldBytesListener;
    private final Executor executor;

    @GuardedBy("this")
    private final Map<FetchKey, Fetch> fetchesByKey = new HashMap<>();

    @GuardedBy("this")
    private final SequencedSet<Fetch> loadedFetches = new LinkedHashSet<>();

    @GuardedBy("this")
    private final SequencedSet<Claim> waitingClaims = new LinkedHashSet<>();

    @GuardedBy("this")
    private final List<Lookahead> lookaheads = new ArrayList<>();

    @GuardedBy("this")
    private long heldBytes;

    @GuardedBy("this")
    private long pinnedBytes;

    @GuardedBy("this")
    private boolean prefetchScheduled;

    /** @param executor plans and starts prefetches, which must not delay the worker's commands */
    public FetchPool(long capacityBytes, LongConsumer heldBytesListener, Executor executor) {
        this.capacityBytes = capacityBytes;
        this.heldBytesListener = heldBytesListener;
        this.executor = executor;
    }

    Executor getExecutor() {
        return executor;
    }

    long getMaxClaimBytes() {
        return capacityBytes - capacityBytes / RESERVE_DIVISOR;
    }

    /** Returns a claim for each of an attempt's morsels. The caller releases them. */
    synchronized List<Claim> addClaims(List<Collection<FetchKey>> keysByMorsel, SpoolClient spool, boolean prefetches) {
        List<Claim> claims = new ArrayList<>();
        for (Collection<FetchKey> keys : keysByMorsel) {
            claims.add(new Claim(keys.stream().distinct().map(this::retainFetch).toList(), spool));
        }
        if (prefetches) {
            lookaheads.add(new Lookahead(new ArrayDeque<>(claims), new HashSet<>()));
            schedulePrefetch();
        }
        return claims;
    }

    private synchronized Fetch retainFetch(FetchKey key) {
        Fetch fetch = fetchesByKey.computeIfAbsent(key, Fetch::new);
        fetch.claimCount++;
        return fetch;
    }

    /** Returns a future of the claim's fetches, which the caller starts. They stay in memory until {@link #releaseClaim}. */
    synchronized CompletableFuture<Map<FetchKey, FetchedSlice>> pinClaim(Claim claim) {
        if (!claim.released) {
            waitingClaims.add(claim);
            grantClaims();
        }
        return claim.grant;
    }

    /** Only the first call has an effect. */
    synchronized void releaseClaim(Claim claim) {
        if (claim.released) {
            return;
        }
        claim.released = true;
        claim.grant.complete(Map.of());
        waitingClaims.remove(claim);
        for (Fetch fetch : claim.fetches) {
            if (claim.pinned && --fetch.pinCount == 0) {
                pinnedBytes -= fetch.getSizeBytes();
            }
            if (--fetch.claimCount == 0) {
                fetchesByKey.remove(fetch.key);
                unloadFetch(fetch);
            }
        }
        grantClaims();
    }

    /** Large claims are granted in order, so that none starves. */
    @GuardedBy("this")
    private void grantClaims() {
        boolean blocked = false;
        for (Claim claim : List.copyOf(waitingClaims)) {
            long addedBytes = claim.sumBytes(fetch -> fetch.pinCount == 0);
            if (addedBytes <= capacityBytes / SMALL_CLAIM_DIVISOR
                    ? pinnedBytes + addedBytes <= capacityBytes
                    : !blocked && pinnedBytes + addedBytes <= getMaxClaimBytes()) {
                waitingClaims.remove(claim);
                grantClaim(claim);
            } else {
                blocked = true;
            }
        }
        schedulePrefetch();
    }

    @GuardedBy("this")
    private void grantClaim(Claim claim) {
        claim.pinned = true;
        for (Fetch fetch : claim.fetches) {
            fetch.prefetchable = false;
            if (fetch.pinCount++ == 0) {
                pinnedBytes += fetch.getSizeBytes();
                // The outage that failed a prefetch may be over.
                if (fetch.loaded != null && fetch.loaded.awaitBlocks().isCompletedExceptionally()) {
                    unloadFetch(fetch);
                }
            }
        }
        long missingBytes = claim.sumBytes(fetch -> fetch.loaded == null);
        if (heldBytes + missingBytes > capacityBytes) {
            for (Fetch fetch : List.copyOf(loadedFetches.reversed())) {
                if (fetch.pinCount == 0 && heldBytes + missingBytes > capacityBytes) {
                    unloadFetch(fetch);
                }
            }
        }
        Map<FetchKey, FetchedSlice> slices = new HashMap<>();
        for (Fetch fetch : claim.fetches) {
            slices.put(fetch.key, fetch.loaded == null ? loadFetch(fetch, claim.spool) : fetch.loaded);
        }
        claim.grant.complete(slices);
    }

    @GuardedBy("this")
    private FetchedSlice loadFetch(Fetch fetch, SpoolClient spool) {
        FetchedSlice slice = new FetchedSlice(fetch.key.input(), fetch.key.slice(), spool);
        fetch.loaded = slice;
        loadedFetches.add(fetch);
        heldBytes += fetch.getSizeBytes();
        heldBytesListener.accept(heldBytes);
        var _ = slice.awaitBlocks().whenComplete((_, _) -> schedulePrefetch());
        return slice;
    }

    @GuardedBy("this")
    private void unloadFetch(Fetch fetch) {
        fetch.prefetchable = false;
        if (fetch.loaded != null) {
            fetch.loaded.close();
            fetch.loaded = null;
            loadedFetches.remove(fetch);
            heldBytes -= fetch.getSizeBytes();
            heldBytesListener.accept(heldBytes);
        }
    }

    private synchronized void schedulePrefetch() {
        if (!prefetchScheduled && !lookaheads.isEmpty()) {
            prefetchScheduled = true;
            executor.execute(() -> selectPrefetches().forEach(FetchedSlice::start));
        }
    }

    /** Serves the attempts in the order of their arrival. It also returns what is loading, whose morsel may have ended before it started that. */
    private synchronized List<FetchedSlice> selectPrefetches() {
        prefetchScheduled = false;
        long loadingBytes = 0;
        List<FetchedSlice> selected = new ArrayList<>();
        for (Fetch fetch : loadedFetches) {
            if (fetch.loaded != null && !fetch.loaded.awaitBlocks().isDone()) {
                loadingBytes += fetch.getSizeBytes();
                selected.add(fetch.loaded);
            }
        }
        for (Lookahead lookahead : lookaheads) {
            lookahead.unused().removeIf(fetch -> !fetch.prefetchable);
            long unusedBytes =
                    lookahead.unused().stream().mapToLong(Fetch::getSizeBytes).sum();
            for (; !lookahead.claims().isEmpty(); lookahead.claims().remove()) {
                Claim claim = lookahead.claims().element();
                Predicate<Fetch> isMissing = fetch -> !claim.released && fetch.prefetchable && fetch.loaded == null;
                long missingBytes = claim.sumBytes(isMissing);
                if (missingBytes > 0
                        && (!waitingClaims.isEmpty()
                                || loadingBytes >= MAX_LOADING_BYTES
                                || unusedBytes >= capacityBytes / LOOKAHEAD_DIVISOR
                                || heldBytes + missingBytes > getMaxClaimBytes())) {
                    break;
                }
                for (Fetch fetch : claim.fetches.stream().filter(isMissing).toList()) {
                    selected.add(loadFetch(fetch, claim.spool));
                    lookahead.unused().add(fetch);
                }
                loadingBytes += missingBytes;
                unusedBytes += missingBytes;
            }
        }
        lookaheads.removeIf(lookahead -> lookahead.claims().isEmpty());
        return selected;
    }
}
