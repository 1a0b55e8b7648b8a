# An empty response to DeleteObjects left erased rows

- **Found by:** a reading of the code, and then an independent tester with a proxy before an S3 server.
- **How it showed:** `expire_snapshots` and DROP succeeded, and their data files stayed in the bucket.
- **Cause:** The SDK parses an empty body as a result without errors.
- **Fix:** [`ResultBodyCheck`](s3-empty-completion.md) repeats the request unless its response has a result element.
- **Cost:** The response is buffered.
- **Test:** `S3StorageTest.repeatsARequestWhoseSuccessfulResponseHasNoResult`.
