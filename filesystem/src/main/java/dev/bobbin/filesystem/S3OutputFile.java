package dev.bobbin.filesystem;

import dev.bobbin.spi.io.BackgroundIo;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** A new object. A small one is a single request; a large one is uploaded in parts while the writer continues. */
final class S3OutputFile implements OutputFile {
    static final int PART_BYTES = 5 << 20;

    private static final String CONTENT_TYPE = "application/octet-stream";

    private final S3Client client;
    private final String location;
    private final S3Storage.ObjectName name;
    private final List<CompletedPart> uploadedParts = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int bufferedBytes;
    private @Nullable String uploadId;
    private @Nullable CompletableFuture<CompletedPart> pendingPart;

    S3OutputFile(S3Client client, String location) {
        this.client = client;
        this.location = location;
        name = S3Storage.ObjectName.parse(location);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (bufferedBytes == PART_BYTES) {
                runRequests(this::startPartUpload);
            }
            int count = Math.min(length - done, PART_BYTES - bufferedBytes);
            if (bufferedBytes + count > buffer.length) {
                buffer = Arrays.copyOf(
                        buffer, uploadId != null ? PART_BYTES : Math.min(PART_BYTES, 2 * (bufferedBytes + count)));
            }
            System.arraycopy(bytes, offset + done, buffer, bufferedBytes, count);
            bufferedBytes += count;
            done += count;
        }
    }

    @Override
    public long getRetainedBytes() {
        // The pending part counts as long as it may be in flight, so that the result does not depend on timing.
        return buffer.length + (pendingPart == null ? 0L : PART_BYTES);
    }

    @Override
    public void finish() {
        runRequests(() -> {
            if (uploadId == null) {
                client.putObject(request -> request.bucket(name.bucket()).key(name.key()), takeBuffer());
                return;
            }
            startPartUpload();
            awaitPendingPart();
            client.completeMultipartUpload(request -> request.bucket(name.bucket())
                    .key(name.key())
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(uploadedParts)));
            uploadId = null;
        });
    }

    private void startPartUpload() {
        if (uploadId == null) {
            uploadId = client.createMultipartUpload(
                            request -> request.bucket(name.bucket()).key(name.key()))
                    .uploadId();
        }
        awaitPendingPart();
        String id = uploadId;
        int partNumber = uploadedParts.size() + 1;
        RequestBody body = takeBuffer();
        pendingPart = BackgroundIo.supply(() -> {
            UploadPartResponse response = client.uploadPart(
                    request -> request.bucket(name.bucket())
                            .key(name.key())
                            .uploadId(id)
                            .partNumber(partNumber),
                    body);
            return CompletedPart.builder()
                    .partNumber(partNumber)
                    .eTag(response.eTag())
                    .build();
        });
    }

    private void awaitPendingPart() {
        if (pendingPart != null) {
            uploadedParts.add(BackgroundIo.await(pendingPart));
            pendingPart = null;
        }
    }

    private RequestBody takeBuffer() {
        byte[] bytes = buffer;
        int length = bufferedBytes;
        buffer = new byte[0];
        bufferedBytes = 0;
        return RequestBody.fromContentProvider(() -> new ByteArrayInputStream(bytes, 0, length), length, CONTENT_TYPE);
    }

    @Override
    public void close() {
        if (uploadId != null) {
            runRequests(() -> client.abortMultipartUpload(
                    request -> request.bucket(name.bucket()).key(name.key()).uploadId(uploadId)));
            uploadId = null;
        }
    }

    private void runRequests(Runnable requests) {
        try {
            requests.run();
        } catch (SdkException e) {
            throw FileStorage.createError("write", location, e);
        }
    }
}
