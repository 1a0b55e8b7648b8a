# A full footer cache parsed a large footer again for each row group

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** After two scans of 150 small files, a scan of one file with 700 row groups of 100 columns did not end in 60 s. Alone it took 4 s.
- **Cause:** Caffeine protects up to 80% of its weight for entries that were used twice, so a heavier footer than the rest was evicted by its own insertion.
- **Fix:** Footers above a 16th of that weight are in a second cache, which evicts the least recently used.
- **Failed attempts:** None.
- **Cost:** The two caches can take a 16th of the heap instead of a 32nd, or more if two footers are very large.
- **Test:** `FooterMemoryTest.aFullCacheKeepsALargeFooterForItsNextSplit`.
