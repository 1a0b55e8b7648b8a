package dev.bobbin.worker;

import dev.bobbin.control.CacheUsage;
import dev.bobbin.control.WorkerInfo;
import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.worker.input.FetchPool;
import dev.bobbin.worker.output.OutputMemory;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The resources that all attempts on a worker share. */
record WorkerContext(
        WorkerInfo info,
        Catalogs catalogs,
        AttemptResources shortResources,
        AttemptResources longResources,
        FaultInjector faultInjector,
        SpillQuota spillQuota,
        OutputMemory outputMemory,
        FetchPool fetchPool,
        Supplier<Optional<CacheUsage>> cacheUsage,
        BooleanSupplier isHeapFull) {}
