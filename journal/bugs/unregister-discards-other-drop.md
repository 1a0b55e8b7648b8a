# unregister_table ended the retention of another name's drop

- **Found by:** An independent tester of garbage collection.
- **Symptom:** `undrop_table` found no table, although all files existed.
- **Cause:** The unregistration removed the drop records with the table's UUID, since they would also stand for the files of its next owner.
- **Fix:** The records stay, and the unregistration has no step after its commit. A drop whose metadata file is in a list of protected files
  deletes nothing.
- **Failed attempts:** None.
- **Cost:** Unreferenced files that were written after such a list stay.
- **Test:** `GarbageOutcomeTest.anUnregistrationKeepsTheDropOfAnotherName`.
