# The listing of a flat S3 directory takes memory before it reserves it

- **Found by:** An independent tester of object storage, by reading the code.
- **Symptom:** In the test, a listing requested all pages before it tested the first name. Concurrent listings of a very large directory could so fill a
  coordinator's heap; that was not run.
- **Cause:** The reservation is made when a name is tested, which happened after a whole subtree.
- **Fix:** The names of each page are tested before the next request.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ObjectStorePlanningTest.aRefusedNameEndsAListingBeforeItsNextPage`.
