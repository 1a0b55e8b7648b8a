# Samples of superseded table versions fill the leader's heap

- **Found by:** An independent tester of the Delta Lake connector.
- **Symptom:** One small query, repeated on a table that receives commits, failed from the 35th time on, and then stopped a leader with 2 GB.
- **Cause:** Each cached version kept its samples, up to 8 MB a column, and the caches of all connectors bounded only their number.
- **Fix:** All samples of a process are in one cache of an eighth of the heap.
- **Failed attempts:** None.
- **Cost:** An evicted sample, or one that was unused for an hour, is read again.
- **Test:** `TableSamplerTest`.
