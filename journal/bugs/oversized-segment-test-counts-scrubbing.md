# The test of oversized segments counted the spool's background reads

- **Found by:** CI.
- **Symptom:** `LargeResultIT.anOversizedSegmentIsReadOnlyByTheLeader` measured 27 MB of reads for one download of 10.7 MB. Of 120 repeated
  downloads, 5 exceeded its limit of 1.5 times the size, by reading 1.9 to 2 times the size.
- **Cause:** The test was wrong. It summed `rchar` of the spool processes, which also scrub retained results every 10 to 20 s, repair the replicas
  of a node that another test has killed, and answer the leader's hedged reads. It could not tell which of these, or the gateway, had read.
- **Failed attempts:** The spool's count of block requests excludes scrubbing and repairs, but the leader hedges after 250 ms. The gateway's own
  `rchar` was steady, but Netty's native transport receives with `recv`, which Linux does not count there; this was reasoned, not run.
- **Fix:** `OversizedSegmentTest` has real spool nodes and a scripted leader that reads nothing from them. The gateway must request no block of a
  large page, and must request that of a small page in a large object. It fails without the size check. `LargeResultIT` keeps the download.
- **Second reader:** An independent tester rated it stricter. It could miss a wrong size comparison if the request for the sizes takes over 3 s.
- **Cost:** None in the product.
- **Test:** `OversizedSegmentTest.gatewayRequestsOnlySmallBlocks`.
