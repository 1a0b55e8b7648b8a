# Another cluster's import succeeded while the owner deleted its files outside the owner's location

- **Found by:** An independent tester of [the lists in another cluster's storage](registration-in-invisible-catalog.md).
- **Symptom:** `add_files` or `register_table` succeeded, and the table lost its files. The claimed directory was a separate data directory, or the parent of the owner's `location`.
- **Cause:** The statement looked for the owner's passes and records in the claimed directory, but they are in the owner's `location`. It also selects records by the table's present directories, and so
  missed a deletion in an earlier data directory.
- **Fix:** In both cases the collector writes the files that it is about to delete to `.bobbin-garbage/.deleting` in the claimed directory, and then reads the new lists of protected files there
  (`DeletionLists`). The statement writes its list and then reads those. One of the two sees the other.
- **Failed attempts:** None was built. A pointer to the owner's location fails if the importer may not access it, or has another directory at that path. A notice of whole directories that a kill leaves
  behind would refuse the imports of live files.
- **Cost:** Each record needs one more search for its claims. Outside the location it also needs one write for each 10,000 files, two listings and a deletion. Not timed.
- **Not covered:** An owner that cannot write the list deleted without it, since a full volume would otherwise stay full. An importer that could not write its own list succeeded too.
- **Second fix:** `ForeignClaims` refuses every import from another cluster's claim, and both kinds of lists are no longer written. The collector still reads the existing
  lists of protected files. The cost is a copy of the rows, and a claim for a second cluster on the same catalogs.
- **Test:** `OtherClusterTest`.
