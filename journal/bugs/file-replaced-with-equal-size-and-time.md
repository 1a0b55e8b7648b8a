# A worker on another host missed a replacement of equal size and time

- **Found by:** An independent tester of the file connectors.
- **Symptom:** A query could read two versions of one file.
- **Cause:** Only the listing host compared the status change time, since another host may have a copy. No metadata tells a replaced file
  from a faithful copy.
- **Fix:** The listing coordinator chooses one of two rules for a table. On a shared file system, every host compares the status change
  time. Otherwise each attempt reports a hash of each whole file, the log keeps the first (`FilesRead`), and a second one fails the query. A
  split also carries the hash of the footer or first rows that the planner used.

| Option | Result |
|---|---|
| Refuse a file that changed after the worker's first scan for the query (0.3.0) | Missed a replacement before that scan. Deleted. |
| Hash only the Parquet footer, or sampled blocks | Files with the rows 1, 2, 4 and 1, 3, 4 have identical footers. |
| Hash only the bytes that an attempt reads | Attempts read disjoint ranges, so nothing could be compared. |
| Hash only where the status change time differs from the listed one | A worker on the listing host reports nothing to compare with, and after a failover no coordinator can supply it. |
| Always hash | On a network file system, each of a file's readers would fetch all its columns and row groups. |
| Report a shared input's files only from the attempt that loads them | That attempt can lose while others use its rows, so all report them. The leader logs only new ones. |

- **Test:** `LocalFileVersionsTest`, `AttemptFilesTest` and `ClusterStateTest`. No real network mount was tried.
