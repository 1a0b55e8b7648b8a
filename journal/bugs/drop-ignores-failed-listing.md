# DROP TABLE took a failed listing for a missing right

- **Found by:** An independent tester of the catalogs.
- **Symptom:** After one empty response of S3, the table's unreferenced files stayed, and the clean-up was not repeated.
- **Cause:** `DeletionGuard.listIfPermitted` went on without the listing after any error.
- **Fix:** It does so only if access is denied or the error is permanent. Otherwise the clean-up fails before any deletion, and is repeated.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `FileOwnershipTest.dropGoesWithoutAListingOnlyIfItIsDenied`.
