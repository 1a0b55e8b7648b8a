package dev.bobbin.filesystem;

import java.util.Set;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/** Repeats a call whose credentials have expired. The SDK's own retries would sign with the same credentials again. */
final class CredentialRetryingClient extends DelegatingS3Client {
    private static final Set<String> EXPIRY_CODES =
            Set.of("ExpiredToken", "ExpiredTokenException", "InvalidToken", "TokenRefreshRequired");
    private static final int BAD_REQUEST = 400;

    private final OutageRetry retry;

    CredentialRetryingClient(S3Client client, OutageRetry retry) {
        super(client);
        this.retry = retry;
    }

    @Override
    protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
        return retry.call(
                failure -> failure instanceof S3Exception response && reportsExpiry(request, response),
                () -> operation.apply(request));
    }

    /** The response to HEAD has no body, and so no error code. */
    private static boolean reportsExpiry(S3Request request, S3Exception response) {
        return request instanceof HeadObjectRequest
                ? response.statusCode() == BAD_REQUEST
                : EXPIRY_CODES.contains(
                        String.valueOf(response.awsErrorDetails().errorCode()));
    }
}
