# A gateway read an oversized segment before it checked its size

- **Found by:** An independent tester of the memory limits.
- **Symptom:** Eight downloads of 53 MB took a gateway with a heap of 512 MB to 1.1 GB of resident memory.
- **Cause:** The check ran on the block once it had arrived, outside the heap. The page was then fetched again through the leader.
- **Fix:** The gateway first asks a spool node for the sizes of the object's pages, and caches them.
- **Cost:** One more request for each object over 3 MB. Neither its time nor the resident memory was measured; the test counts the gateway's requests for blocks.
- **Test:** `OversizedSegmentTest`, and `LargeResultIT.downloadsAnOversizedSegment` on real processes.
