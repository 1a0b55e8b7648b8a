package dev.bobbin.worker;

import dev.bobbin.control.WorkerInfo;
import dev.bobbin.spi.registry.Catalogs;

/** The resources that all attempts on a worker share. */
record WorkerContext(
        WorkerInfo info,
        Catalogs catalogs,
        AttemptResources shortResources,
        AttemptResources longResources,
        FaultInjector faultInjector,
        SpillQuota spillQuota) {}
