# A renamed temporary file failed the listing

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** About one query in ten failed with `STORAGE_ERROR` beside a writer of `.tmp` files.
- **Cause:** A file that vanished during the walk was forgiven only if its name was hidden.
- **Fix:** The walk is repeated, and ignores files with such names (see `listing-omits-renamed-file.md`). Ignored files no longer invalidate the cached table.
- **Rejected:** Excluding the names in the walk, which would also exclude a directory such as `k=a.tmp`.
- **Cost:** Up to three walks beside a busy writer.
- **Test:** `LocalListingTest`.
