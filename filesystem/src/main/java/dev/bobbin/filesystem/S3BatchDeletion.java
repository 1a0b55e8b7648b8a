package dev.bobbin.filesystem;

import dev.bobbin.core.error.BobbinException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Deletes up to 1,000 objects. A response with status 200 can report single keys as throttled, and those are sent again. */
final class S3BatchDeletion {
    private static final Set<String> TRANSIENT_CODES = Set.of("SlowDown", "InternalError", "ServiceUnavailable");

    private static final class TransientKeyException extends RuntimeException {
        TransientKeyException(S3Error error) {
            super(error.toString());
        }
    }

    private final S3Client client;
    private final String bucket;
    private final List<String> remainingKeys;
    private final List<S3Error> refusals = new ArrayList<>();

    S3BatchDeletion(S3Client client, String bucket, List<String> keys) {
        this.client = client;
        this.bucket = bucket;
        remainingKeys = new ArrayList<>(keys);
    }

    /** Returns the error of the first key that the server has refused. It throws if the store stays unavailable. */
    Optional<BobbinException> deleteObjects(OutageRetry retry) {
        try {
            return retry.call(TransientKeyException.class::isInstance, this::sendRequest)
                    .map(error -> S3Exception.builder()
                            .message(error.toString())
                            .statusCode(
                                    "AccessDenied".equals(error.code()) ? HttpStatusCode.FORBIDDEN : HttpStatusCode.OK)
                            .build())
                    .map(this::createError);
        } catch (SdkException | TransientKeyException e) {
            throw createError(e);
        }
    }

    private Optional<S3Error> sendRequest() {
        List<ObjectIdentifier> objects = remainingKeys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
                .toList();
        Set<String> sentKeys = new HashSet<>(remainingKeys);
        List<S3Error> transientErrors = new ArrayList<>();
        for (S3Error error : client.deleteObjects(request -> request.bucket(bucket)
                        .delete(delete -> delete.objects(objects).quiet(true)))
                .errors()) {
            // A key that was not requested is never sent, whatever the response names.
            boolean isTransient =
                    TRANSIENT_CODES.contains(String.valueOf(error.code())) && sentKeys.contains(error.key());
            (isTransient ? transientErrors : refusals).add(error);
        }
        remainingKeys.clear();
        transientErrors.forEach(error -> remainingKeys.add(error.key()));
        if (!transientErrors.isEmpty()) {
            throw new TransientKeyException(transientErrors.getFirst());
        }
        return refusals.stream().findFirst();
    }

    private BobbinException createError(Exception cause) {
        return FileStorage.createError("remove objects from", "s3://" + bucket, cause);
    }
}
