# Windows, limits and long values without cliffs

**Problem.** Ordinary ordered queries took many times their work, ran on one thread, or failed. Each had a control query without the trigger.

## Many hot window partitions

Medians of 400 keys took 2.6 s on 18 machines and over 60 s on 250. Every worker read one sample for each hot partition from every spool node,
and the plan had two reads for each.

| Option | Verdict |
|---|---|
| A stage that gathers the samples | Not built. It adds a step, and state to the remaining plan |
| Ranges for the top keys of the whole sample | Not built. Keys outside the divided partitions would leave empty ranges, and each costs a read |
| **One sample partition, filtered by hash on the worker** | Chosen. One read for each worker, and one block for each producer |
| A set of partitions as one read | Not built. **At most 16 spans** bound the plan too, and cost a further copy of the partitions between hot ones |

`count(*) OVER (PARTITION BY k)` also joins the window below it, so the hot rows are divided once. `PlanGrowthTest` bounds stages, reads and plan
size up to 16,000 threads. The gain on real machines is **not measured**: with 8 workers of 64 threads on three cores, the CPU hides the
requests, and both versions took 2.8 times their control.

## The other cases

One run each of 0.5.0 and of these changes, with 2 workers of 8 threads on three cores of a loaded machine, at scale 4 (10 for the arrays).
The second build also has tasks of many morsels. Differences under a half mean little.

| Case | Change | CPU seconds |
|---|---|---|
| `approx_percentile` over 7 partitions | Any aggregate over whole partitions is joined back | 9.9 to 4.1 |
| A sum over `RANGE 365 days` | Only the ranges with a frame bound are sorted. Those between give states, and `ROWS` offsets skip their rows | 4.5 to 1.7 |
| A running `approx_distinct` | An unchanged sketch keeps its estimate, and a large state gets longer lanes. Not timed separately | 40.7 to 2.7 |
| The first five of an ordered `array_agg`, one frequent key | `row_number` and `min_by` | 5.3 to 6.0; 0.5.0 failed at scale 60 |
| The same, groups of three rows | | 3.3 to 4.6 |
| `ORDER BY ... LIMIT 100001` | Each task keeps its best rows for any limit that drops most | 4.3 to 1.8 |
| An expression above `LIMIT 8000000` | A large top-N is a limited `row_number` over ranges | 6.6 to 8.2, and no longer in one task |

The array rewrite costs small groups about 40%. It is applied regardless of estimates, because a missed frequent key fails the query.

## Long values

A million rows of 10 kB, on 2 workers of 4 threads and 1 GB, measured in the same way.

| Case | Before | After |
|---|---|---|
| The top 50,000 | 36.5 s of CPU, 1 attempt out of memory | 7.9 s, none |
| `lag` over all rows | 74.8 s, 2 attempts out of memory | 37.9 s, none; a self-join takes 28.8 s |
| A self-join of arrays of 100 rows | 51.9 s | 43.6 s; one scan takes 4 to 6 s |

A sort returned 2,048 rows a batch, here 20 MB, which its reader copied. A top-N whose rows exceed memory never got a threshold, so it spilled all
its input; it now keeps the keys alone. Sorting keys and fetching payloads afterwards was not built: spilled blocks have a dozen such rows, so
random reads would decode each block as often.

## What remains

- A `LIMIT` of millions without `ORDER BY` passes its rows through one task, which saves them for the operators above.
- A whole `array_agg` of one group is one value, and must fit in a task. `MATCH_RECOGNIZE` matches a partition on one thread.
- `lag` with a large offset, and sliding frames with `DISTINCT` or a sketch, sort all ranges that they span.
- An expression that can fail, such as `items[n]`, stays above a join. A partitioned join then copies the array for each unnested element.
