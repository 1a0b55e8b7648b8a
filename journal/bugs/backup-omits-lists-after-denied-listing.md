# A backup without the right to list omitted the protected lists

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `back-up-catalog` exited with 0, and a `DROP` after the restore deleted a registered table's source.
- **Cause:** A denied listing counted as an empty directory, also where the lists are known to be.
- **Fix:** There it is now a problem, as is a list that cannot be copied, so the command exits with 1. A REST commit takes such a table's metadata
  files for protected. Other permanent errors of a listing now reach the caller as a denial does.
- **Failed attempts:** None.
- **Cost:** A backup needs the right to list `LOCATION/.bobbin-garbage/.protected`.
- **Test:** `CatalogBackupTest.reportsListsThatItMayNotList`.
