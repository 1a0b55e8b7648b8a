# A very large Iceberg metadata file restarted coordinators (partly open)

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
  With 512 MB, the limit is about 59 MB of snapshots or 30 MB of schemas. A commit is refused if its new file exceeds it, so that the table stays readable.
- **Failed attempts:** A limit on the size alone would have to refuse the 31 MB of snapshots to stop the 20 MB of schemas. The first limit was half of the present one, where commits
  begin to exhaust the heap. An independent tester found that a table just over it could no longer be read, expired or dropped, and failed its catalog's column listing, all of which had worked.
- **Cost:** One more pass over the bytes of each metadata file; not timed.
- **Several files at once:** An independent tester found that a purge restarted three coordinators with twelve tables at 30% of the limit, since a listing parses 32 files at once. Files over a
  1,024th of the heap now share half of it (`MetadataParseBudget`), so they wait for each other, also while one's storage hangs. The test is `theCollectorListsManyTablesThatEachFitInTheHeap`.
- **Still open below the limit:** A commit can exhaust the heap from about half of the limit, and with many nested fields somewhat earlier. `aCommitBelowTheLimitExhaustsNoHeap` is expected to fail.
- **Reads of several tables:** An independent tester found that `information_schema.columns` restarts a coordinator with four tables at 93% of the limit. No attempt was made, and it has no test of its own.
- **Still open in REST catalogs:** The library's REST client reads and parses a response itself. No attempt was made there: the answer to a commit has the metadata too, so a limit would hide the outcome of a
  commit that has succeeded.
- **Test:** `SmallHeapTest.refusesMetadataThatDoesNotFitInTheHeap` and `noCommitMakesATableUnreadable`. `refusesMetadataOfARestCatalogThatDoesNotFitInTheHeap` is expected to fail.
