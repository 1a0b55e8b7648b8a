# DROP deleted the files of a table that changed or was unavailable during the check

- **Found by:** A tester of the fixes in the Iceberg catalogs.
- **Symptom:** A table that had imported the dropped table's file lost it, if it expired snapshots meanwhile or its load got status 500. So
  did a second registration.
- **Cause:** A missing manifest and a failed load both counted as a table that refers to nothing.
- **Fix:** After a missing file the guard reads the catalog again, and takes the table for damaged only if that version is still current. A
  table whose load fails with a storage or server error stops the deletion, and is no proof of a drop.
- **Cost:** A REST table that always answers 500, as one with invalid metadata does, stops all deletion of files until it is repaired or
  removed.
- **Test:** `FileOwnershipTest`.
