package dev.bobbin.core.error;

import org.jspecify.annotations.Nullable;

/** The serializable form of a failure, for messages, log records and client responses. */
public record Failure(
        String name,
        int number,
        ErrorType type,
        boolean retryable,
        String message,
        @Nullable SourceLocation location) {
    /** A message can quote a user's value of any size, and must still fit an RPC message and a log entry. */
    public static final int MAX_MESSAGE_LENGTH = 16_384;

    public Failure {
        message = Texts.truncate(message, MAX_MESSAGE_LENGTH, "...");
    }

    public static Failure of(ErrorCode code, String message) {
        return of(code, message, null);
    }

    public static Failure of(ErrorCode code, String message, @Nullable SourceLocation location) {
        return new Failure(code.name(), code.getNumber(), code.getType(), code.isRetryable(), message, location);
    }

    /** Returns the failure of the first {@link BobbinException} in the causal chain, or an internal error. */
    public static Failure from(Throwable throwable) {
        for (Throwable cause = throwable; cause != null; cause = cause.getCause()) {
            if (cause instanceof BobbinException exception) {
                return exception.getFailure();
            }
        }
        return of(StandardErrorCode.GENERIC_INTERNAL_ERROR, throwable.toString());
    }

    public boolean hasCode(ErrorCode code) {
        return name.equals(code.name());
    }

    public Failure withMessage(String newMessage) {
        return new Failure(name, number, type, retryable, newMessage, location);
    }
}
