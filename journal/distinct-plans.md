# Plans for distinct aggregates

Several distinct counts copied each row once for each count (`Expand`), and under grouping sets the states of the plain calls were carried by
every distinct value in every set. Figures are the tasks' CPU seconds at scale 3, in one process with 4 threads on a busy machine, and are the
best of three or four runs. The same code varies by about 20%. Each pair returned the same rows.

| Change | Query | Before | After | Saved MB |
|---|---|---|---|---|
| Plain calls of grouping sets read a cheap input again (`DistinctRollup`) | `ROLLUP` of two keys over 12 million rows, one distinct and four plain calls | 5.6 | 2.6 | 161 to 89 |
| A read for each distinct count, also with many groups | 2.9 million groups, two counts and a sum | 7.5 | 5.2 | 451 to 494 |
| | A skewed account key, a text and a decimal | 2.3 | 2.1 | 100 to 102 |
| The same from 100,000 values, not a million | Few groups, two counts and a sum | 0.46 | 0.28 | 6 to 2 |

An input is cheap if it has only scans, filters, projections, unions and broadcast joins, and passes `Reproducibility.canCopy`. The files
were local. In object storage each further read also fetches the key columns again, which was not measured.

## What failed

**A read for each count above a partitioned join.** The join's exchanges are shared, but the join runs three times. The freight
`depot_reach` went from 3.8 to 5.6 s, and three counts over `movements` and `consignments` from 8.3 to 9.5 s, for 10% fewer bytes. The expansion
therefore stays for such inputs, and for those that cannot be copied.

**Deciding in `GroupingSetPlanner`** would have been shorter than matching its output later, but it runs before joins are ordered, when no
input can be called cheap. It was not built.

## Narrow streams above a join

Two counts and two plain calls above a join of 12 million rows took 3.0 s with the expansion, and saved 71 MB. With a stage for each count, written by hand, they saved 41 MB, and took 4.3 s because the
join ran three times. Without two of those runs that would be about 2.2 s. It needs a stage with several outputs, which was not built.

An expanded row of their own for the plain calls cut that exchange from 47 to 33 MB with a partitioned join, but four such queries took 3 to 31% longer, in one run.
