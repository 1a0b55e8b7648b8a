# An empty response from S3 counted as success

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** After status 200 with an empty body for CompleteMultipartUpload, an INSERT committed a file that did not exist.
- **Cause:** The SDK parses an empty body as a result without errors. The same held for the start and the listing of uploads, and for
  DeleteObjects, which left erased rows in the bucket.
- **Fix:** `ResultBodyCheck` makes the SDK repeat those four requests unless the body has their result. The leader also [checks each
  file](unmounted-worker-loses-insert.md) before the commit.
- **Cost:** Those responses are buffered.
- **Test:** `S3StorageTest.repeatsARequestWhoseSuccessfulResponseHasNoResult`.
