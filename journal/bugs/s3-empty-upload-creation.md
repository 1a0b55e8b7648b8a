# An empty response to CreateMultipartUpload truncated a file

- **Found by:** an independent tester, with a proxy before an S3 server.
- **How it showed:** An INSERT was confirmed, its object had only the last part, and every scan of the table failed.
- **Cause:** The SDK gave a null upload ID, which `S3OutputFile` takes for a file of one request.
- **Fix:** [`ResultBodyCheck`](s3-empty-completion.md) repeats the request unless its response has an `UploadId`.
- **Cost:** The response is buffered.
- **Test:** `S3StorageTest.repeatsARequestWhoseSuccessfulResponseHasNoResult`.
