# One large footer stops the workers

- **Found by:** An independent tester of object storage.
- **Symptom:** A scan of one file with a footer of 11.6 MB exhausted the heap of each worker.
- **Cause:** 48 splits were opened early, and each read and kept its own copy of the footer.
- **Fix:** They share one load, and the cache accepts a footer of any size. [The read is reserved](concurrent-footers-stop-coordinators.md).
- **Failed attempts:** None.
- **Cost:** Two very large footers can take more than the 32nd of the heap that the cache has.
- **Test:** `FooterMemoryTest.theSplitsOfAFileShareOneRead`.
