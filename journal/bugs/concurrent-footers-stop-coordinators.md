# Hundreds of wide footers stop the coordinators

- **Found by:** An independent tester of object storage.
- **Symptom:** A count of 400 files with footers of 2.3 MB made two leaders with 1 GB exit.
- **Cause:** 384 footers were read and parsed at once, and each was reserved only afterwards.
- **Fix:** `FooterMemory` reserves twelve times the length of a Parquet or ORC footer before it is parsed, from an eighth of the heap, and [less for its read](store-outage-blocks-local-footers.md). A footer over a
  24th of the heap is refused.
- **Failed attempts:** None.
- **Cost:** Footers over 32 kB load with less concurrency. An ORC footer counts with its compressed
  length.
- **Test:** `FooterMemoryTest`.
