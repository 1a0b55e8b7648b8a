package dev.bobbin.filesystem;

import com.google.common.base.Throwables;
import dev.bobbin.core.error.BobbinException;
import java.nio.file.AccessDeniedException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;

/** Classifies the errors of a {@link FileStorage}. */
public final class StorageErrors {
    private StorageErrors() {}

    public static boolean isAccessDenied(BobbinException error) {
        return Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> cause instanceof AccessDeniedException
                        || (cause instanceof SdkServiceException response
                                && response.statusCode() == HttpStatusCode.FORBIDDEN));
    }

    public static boolean isBucketMissing(BobbinException error) {
        return Throwables.getCausalChain(error).stream().anyMatch(NoSuchBucketException.class::isInstance);
    }
}
