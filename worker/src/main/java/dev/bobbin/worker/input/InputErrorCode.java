package dev.bobbin.worker.input;

import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;

/** Failures of reading a saved stage. Their numbers are in the range of the worker's other errors. */
public enum InputErrorCode implements ErrorCode {
    EXCHANGE_ROW_COUNT_MISMATCH;

    @Override
    public Attributes getAttributes() {
        return new Attributes(0x7000_7002, ErrorType.INTERNAL_ERROR);
    }
}
