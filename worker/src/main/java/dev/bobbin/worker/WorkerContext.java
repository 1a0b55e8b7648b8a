package dev.bobbin.worker;

import dev.bobbin.spi.registry.Catalogs;
import dev.bobbin.worker.protocol.WorkerInfo;

/** The resources that all attempts on a worker share. */
record WorkerContext(
        WorkerInfo info,
        Catalogs catalogs,
        AttemptResources shortResources,
        AttemptResources longResources,
        FaultInjector faultInjector,
        SpillQuota spillQuota) {}
