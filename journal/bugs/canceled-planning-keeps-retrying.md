# Canceled planning keeps retrying throttled requests

- **Found by:** An independent tester of object storage.
- **Symptom:** After 12 canceled queries the leader had 968 threads, and sent hundreds of requests a second.
- **Cause:** `ParallelLoader.loadCancellably` started no further call, but did not interrupt the running ones.
- **Fix:** It interrupts them. An interrupted read no longer counts as an unreadable file.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ParallelLoaderTest`.
