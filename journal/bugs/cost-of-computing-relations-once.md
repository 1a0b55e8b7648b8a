# What it cost to compute order-dependent relations once

Release 0.2.0 (5cace0c4) and the fix (9d604e44) ran alternately on one otherwise idle machine with 32 AMD EPYC cores, three times each.
Each run started four workers, and timed the suite `overnight` on `freight` at scale 10 with seed 7: one warm-up pass, then the sum of
each query's median over three passes. All 108 timed queries had the right rows.

| Run | Release 0.2.0 | Fix |
|---|---|---|
| 1 | 7.78 s | 7.16 s |
| 2 | 6.80 s | 6.86 s |
| 3 | 6.92 s | 7.02 s |

The ratio of the medians is 1.01, which is within the release's own range. The release's first run was disturbed: its processors waited
257 s for their host, against at most 2.4 s in the others.

The suite says little about the queries that the fix changes most, which join a small relation with `LIMIT`, `row_number` or a
floating-point aggregate. Those have one more stage, and were not timed.
