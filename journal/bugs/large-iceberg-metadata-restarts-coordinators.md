# A very large Iceberg metadata file restarted coordinators (open in REST catalogs)

- **Found by:** An independent tester of heap exhaustion, as a lead: `register_table` of a file of 136 MB restarted two coordinators.
- **Cause:** A metadata file had no limit. The library parses it into a tree, and a commit holds several versions of it.
- **Measured:** A deployment with coordinator heaps of 512 MB ran `register_table`, a `SELECT` and two `INSERT`s, once for each file.

  | File | Result without a limit |
  |---|---|
  | 15 MB, 281 schemas of 1,000 columns | All succeeded. |
  | 20 MB, 375 such schemas | The registration restarted a coordinator, and an `INSERT` two. |
  | 31 MB, 33,000 snapshots | All succeeded. |
  | 36 MB, 39,000 snapshots | An `INSERT` restarted a coordinator. |
  | 45 MB, 48,000 snapshots | An `INSERT` failed after two restarts. |
  | 65 MB, 70,000 snapshots | The registration failed after three restarts. |

- **Fix:** `MetadataSizeLimit` estimates the heap from the bytes and the objects of the JSON, also in a gzip file, and refuses the file before it is parsed. The refusal of 136 MB took 0.1 s.
  A commit is refused if its new file exceeds the limit, so that the table stays readable and its snapshots can be expired.
- **Failed attempts:** A limit on the size alone would have to refuse the 31 MB of snapshots to stop the 20 MB of schemas. A first estimate admitted the 36 MB.
- **Cost:** One more pass over the bytes of each metadata file; not timed. A `SELECT` alone worked up to about 1.4 times the limit, and is now refused too.
- **Several files at once:** An independent tester found that a purge restarted three coordinators with twelve tables at 60% of the limit, since a listing parses 32 files at once. Files over a
  1,024th of the heap now share half of it (`MetadataParseBudget`), so they wait for each other, also while one's storage hangs. The test is `theCollectorListsManyTablesThatEachFitInTheHeap`.
- **The estimate is no guarantee:** That tester also saw, once, `ADD COLUMN` on a table with 8,000 nested fields restart a coordinator at 85% of the limit. It was not reproduced.
- **Still open:** The library's REST client reads and parses a response itself. No attempt was made there: the answer to a commit has the metadata too, so a limit would hide the outcome of a
  commit that has succeeded.
- **Test:** `SmallHeapTest.refusesMetadataThatDoesNotFitInTheHeap` and `noCommitMakesATableUnreadable`. `refusesMetadataOfARestCatalogThatDoesNotFitInTheHeap` is expected to fail.
