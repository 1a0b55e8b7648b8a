# A listing that was cut off failed the query

- **Found by:** an independent tester of release 0.2.0.
- **How it showed:** One connection that closed inside a ListObjectsV2 response gave `STORAGE_ERROR` after one attempt.
- **Cause:** The XML parser wraps the `IOException`, so the SDK's retry strategy did not see it. Also, a chunked response to a range request
  caused a `NullPointerException`.
- **Fix:** The strategy retries an `XMLStreamException`. A response without a length is checked by its `Content-Range`.
- **Cost:** Malformed XML fails only after ten attempts.
- **Test:** `S3StorageTest.repeatsAListingThatIsCutOff` and `readsAChunkedResponse`.
