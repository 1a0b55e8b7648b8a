package dev.bobbin.plan.stage;

import dev.bobbin.core.error.ErrorCode;
import dev.bobbin.core.error.ErrorType;

/** The failures of a morsel that its stage's plan causes. */
public enum StageErrorCode implements ErrorCode {
    /** A shared input exceeds its {@link SharedInput#maxSizeBytes}. The step is planned again. */
    EXCEEDED_SHARED_MEMORY_LIMIT;

    @Override
    public Attributes getAttributes() {
        return new Attributes(0x7000_3100, ErrorType.INSUFFICIENT_RESOURCES);
    }
}
