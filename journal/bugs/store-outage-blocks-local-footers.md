# An outage of S3 blocked queries of local Parquet files

- **Found by:** An independent tester of the fix for [wide footers](concurrent-footers-stop-coordinators.md). No release has the bug.
- **Symptom:** While one query waited for S3, a query of a local file with a footer of 60 kB had no answer after 30 s.
- **Cause:** `FooterMemory` held the process's reservation during a footer's read, with all its retries.
- **Fix:** The read reserves three times the footer's length from a 32nd of the heap for each bucket, and for the local files. Only the parsing takes the process's reservation.
- **Cost:** Reads from several buckets add up. Large footers of one bucket still wait for each other's retries.
- **Test:** `FooterMemoryTest.aBlockedReadDelaysNoFooterOfAnotherStore`.
