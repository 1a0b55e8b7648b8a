package dev.bobbin.worker;

import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;

/** Failures of a worker. Another attempt can succeed after each internal error. */
public enum WorkerErrorCode implements ErrorCode {
    INJECTED_TASK_FAILURE(0),
    WORKER_OUT_OF_MEMORY(1),
    STAGE_NOT_DEFINED(3),
    WORKER_MEMORY_CONTENTION(4),
    EXCEEDED_SPILL_LIMIT(131_078, ErrorType.INSUFFICIENT_RESOURCES);

    private final Attributes attributes;

    WorkerErrorCode(int offset) {
        this(0x7000_7000 + offset, ErrorType.INTERNAL_ERROR);
    }

    WorkerErrorCode(int number, ErrorType type) {
        attributes = new Attributes(number, type);
    }

    @Override
    public Attributes getAttributes() {
        return attributes;
    }
}
