# A repeated local listing reserves its memory again

- **Found by:** An independent tester of object storage, by reading the code.
- **Symptom:** In the test, one replaced file made the listing report each name twice. Each report reserves heap, so a large table could be refused with
  `GENERIC_INSUFFICIENT_RESOURCES`.
- **Cause:** The reservation is made when a name is tested, and each of up to three walks tested all names.
- **Fix:** A walk takes over the entries of the previous one, and tests only new names.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `LocalListingTest.testsTheNameOfAFileOnceInAllWalks`.
