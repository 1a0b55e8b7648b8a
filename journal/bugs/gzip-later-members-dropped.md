# A damaged gzip header ended the file without an error

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** 1,000 of 3,000 rows were returned.
- **Cause:** `GZIPInputStream` treats any error in a later header as the end of the stream.
- **Fix:** `GzipMembers` reads each member with Commons Compress, skips zero padding, and fails on anything else.
- **Cost:** Not timed.
- **Test:** `TextMisreadTest`.
