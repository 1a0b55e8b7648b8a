package dev.bobbin.connectors.iceberg;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Replaces the Iceberg library's pools, which its shutdown hook stops while a draining node still serves queries. */
public final class LibraryThreads {
    public static final int COUNT = Math.max(2, Runtime.getRuntime().availableProcessors());
    public static final ExecutorService POOL = Executors.newFixedThreadPool(
            COUNT, Thread.ofPlatform().name("iceberg-manifests-", 0).daemon().factory());

    private LibraryThreads() {}
}
