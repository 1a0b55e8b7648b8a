package dev.bobbin.gateway.store;

import com.google.common.base.Throwables;

/** The store failed a statement or cannot be reached. The statement may or may not have taken effect. */
public final class StoreUnavailableException extends RuntimeException {
    public StoreUnavailableException(Exception cause) {
        super(
                "The gateway's store is unavailable: "
                        + Throwables.getRootCause(cause).getMessage(),
                cause);
    }
}
