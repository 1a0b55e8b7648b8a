# A broken view's error named hidden columns

- **Found by:** A review of the code.
- **Symptom:** INVALID_VIEW suggested, and VIEW_IS_STALE listed, columns of a table that the user cannot read.
- **Cause:** Only errors after the analysis were redacted.
- **Fix:** Both omit those details if the view needed its owner's rights. Suggested catalogs and schemas are the user's own.
- **Cost:** The error of such a view has fewer details.
- **Test:** `WriteAccessTest.errorOfABrokenViewNamesNoHiddenColumn`.
