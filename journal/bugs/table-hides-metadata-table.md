# A new table could hide another table's metadata

- **Found by:** A review of the code.
- **Symptom:** A user who could only read `prices` could create `"prices$files"`, which takes precedence.
- **Cause:** Only the new name was checked for write access.
- **Fix:** The base table needs it too.
- **Cost:** One more access check for such a name.
- **Test:** `WriteAccessTest.metadataTableOfAReadOnlyTableCannotBeHidden`.
