package dev.bobbin.formats.parquet.page;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.error.StandardErrorCode;
import dev.bobbin.filesystem.FileEntry;
import dev.bobbin.spi.ConnectorErrorCode;
import java.util.concurrent.CancellationException;

/** Turns the failures of decoding into errors that name the file. */
public final class ParquetErrors {
    public static final String FORMAT_NAME = "Parquet";

    private ParquetErrors() {}

    /** Bytes that violate the format. */
    public static final class FormatException extends RuntimeException {
        public FormatException(String message) {
            super(message);
        }

        public FormatException(String message, Throwable cause) {
            super(message + ": " + cause.getMessage(), cause);
        }
    }

    /** A valid feature that the reader lacks. The message names the feature. */
    public static final class UnsupportedFeatureException extends RuntimeException {
        public UnsupportedFeatureException(String feature) {
            super(feature);
        }
    }

    /** A stored type or value that the table's column cannot hold. */
    public static final class TypeMismatchException extends RuntimeException {
        public TypeMismatchException(String message) {
            super(message);
        }
    }

    /** Throws {@code failure} unless a converter has refused a value with it. */
    public static void requireValueError(RuntimeException failure) {
        if (!(failure instanceof TypeMismatchException
                || failure instanceof UnsupportedFeatureException
                || failure instanceof ArithmeticException)) {
            throw failure;
        }
    }

    public static void checkFormat(boolean condition, String message) {
        if (!condition) {
            throw new FormatException(message);
        }
    }

    /**
     * Classifies {@code failure}. Decoders index arrays with numbers from the file and rely on the JVM's bounds checks, so
     * any other runtime exception means corruption.
     *
     * @param part the part of the file that was being read
     */
    public static BobbinException describeFailure(FileEntry file, String part, RuntimeException failure) {
        return describeFailure(FORMAT_NAME, file, part, failure);
    }

    public static BobbinException describeFailure(
            String formatName, FileEntry file, String part, RuntimeException failure) {
        String source = "%s file %s (%s)".formatted(formatName, file.location(), part);
        return switch (failure) {
            case BobbinException known -> known;
            case CancellationException cancellation -> throw cancellation;
            case UnsupportedFeatureException _ ->
                new BobbinException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "%s uses %s, which is not supported".formatted(source, failure.getMessage()),
                        failure);
            case TypeMismatchException _, ArithmeticException _ ->
                new BobbinException(
                        ConnectorErrorCode.FILE_SCHEMA_MISMATCH,
                        "%s does not fit the table's type: %s".formatted(source, failure.getMessage()),
                        failure);
            default ->
                new BobbinException(
                        ConnectorErrorCode.FILE_CORRUPT,
                        "%s is corrupt: %s"
                                .formatted(source, failure instanceof FormatException ? failure.getMessage() : failure),
                        failure);
        };
    }
}
