# Buckets and text codes in exchanges

**Problem.** An exchange had several partitions for each thread. For 8 TB on 250 workers of 32 threads, the block budget cut it to 1,024 partitions,
so the first join used 13% of the threads. A third of a worker's samples divided rows: once for the exchange, and again in the consumer. Identifiers
were coded for the spool, restored to text, packed again and hashed as text. The aim was 0.55 of the CPU time, with other changes, and no more bytes.
**The structure was reached, but no gain in CPU time.**

## Who divides a partition

| Option | Verdict |
|---|---|
| The consumer's threads decode and scatter a partition together | Measured on one thread, below. It keeps large frames, but morsels would share buffers, spills and failures |
| Frames ordered by bucket, with rows of one fixed width, as in a prototype that halved an exchange | Not built. Dictionaries, patches, null sets and LZ4 cannot be read a few rows at a time, and the prototype added 12% of bytes |
| **A frame for each bucket, in the existing forms** | Built. A morsel skips the others' frames by their headers, and shares nothing |

One thread writes and reads a million scan events: a tracking number and three integers. Figures are thread CPU time, the best of eight, in one run
each on a heavily loaded machine. The bytes are exact.

| Consumer | Rows a frame | Write, ns | Read, ns | Bytes a row |
|---|---|---|---|---|
| Scatters text to 256 buckets | 4,096 | 33 | 30 | 6.89 |
| Scatters codes to 256 buckets | 4,096 | 35 | 23 | 6.89 |
| Scatters codes to 4,096 buckets, as threads would for a whole partition | 4,096 | 41 | 29 | 6.89 |
| Reads buckets | 1,024 | 34 | 6.5 | 6.65 |
| Reads buckets | 128 | 36 | 10 | 7.15 |
| Reads buckets | 64 | 43 | 13 | 7.64 |

A bucket has one frame from each run of each producing morsel, so its rows are at least their number times the rows of a frame. With frames of 1,000 rows, only
an exchange of up to about 100 morsels gets buckets that fit the cache. **On a cluster the second scatter therefore remains.** The prototype's runs
of three rows would not remove it either: 14,000 frames of a partition are 14,000 cursors, which miss the cache as a scatter does.

## Text codes

A stored identifier omitted bits by its rank within its partition, so the inputs of a join had different codes if their partition counts differed.
The code now has a fixed prefix of the hash and the rank within that, and a frame omits the bits of the prefix that its bucket has. The prefix is the
longest that costs one bit, as the rank did before. A consumer holds its frames encoded until it has seen all of their layouts. One frame with another
layout, or from a morsel without a batch of 256 rows, leaves that column as text. Interning the exceptions instead would need unbounded memory.

A constant prefix whose characters were in the alphabet made a tracking number's code two words. Such characters are now coded only within the last word.

## Whole queries

Four workers of 8 threads on 32 quiet cores: `tuning` at scale 8 and `shuffle` at `sf40`. Figures are the workers' CPU seconds without their compilers, and
`shuffle` includes the generator. All answers were equal. Variants with one figure ran once, and `shuffle` varies by about 4% between equal runs.

| Version | `tuning`, s | MB | `shuffle`, s | MB |
|---|---|---|---|---|
| Before | 87.2, 84.9, 82.2 | 1,973 | 92.7, 88.5, 90.6 | 2,157 |
| Codes, and no buckets for the cache | 84.6 | 1,970 | 89.5 | 2,160 |
| Buckets for the cache with frames from 400 rows, and no codes | 80.5 | 1,952 | 90.0 | 2,192 |
| Both | 83.0, 82.4, 79.1 | 1,952 | 85.8, 86.4, 90.7 | 2,192 |
| Both, with frames from 150 rows | 81.1 | 2,001 | 89.5 | 2,223 |
| Both, with frames from 1,000 rows | 81.7 | 1,941 | 96.4 | 2,167 |
| Both, and frames below 1,024 rows merged into batches | 82.3 | 1,952 | 93.0 | 2,192 |

Neither change alone is clearly above the noise. An aggregate below a join on one key gained most, about 20%. On 18 machines, in one run beside other changes, frames from 400
rows cost `shuffle` 2.5% of bytes and gained nothing. So the planner now keeps 1,000 rows a frame, and adds no buckets that the consumer would divide again.
With that, in three alternating runs on the same cores and new data, **the CPU time was unchanged**, and the bytes nearly so:

| | Before, s | After, s | MB before; after |
|---|---|---|---|
| `tuning` at scale 8 | 85.0, 85.7, 83.5 | 85.1, 84.4, 83.0 | 1,971; 1,944 |
| `shuffle` at `sf30` | 74.1, 68.5, 67.0 | 69.7, 68.4, 67.0 | 1,620; 1,627 |
| A distinct count under a rollup, at `sf30` | 10.7, 10.1, 10.1 | 14.3, 14.2, 14.0 | 49; 51 |

In those runs an aggregate divided its input only from 131,072 groups, so that a bucket would not be divided again. That is the likely cause of the last row, and the
limit is 32,768 again. That last change was timed only on a shared machine, with both versions at once: 1.95, 2.09 and 2.16 s at `sf8`, against 2.17, 2.21 and 2.28 s before buckets.

| Failure | Cause | Change |
|---|---|---|
| Windows took up to 20% more | A sort is fastest at 16,000 rows, far below a bucket, and each bucket's first rows were copied once more | No buckets for a sort's cache |
| A distinct count under a rollup took 60% more in one stage on 18 machines | Presumably: `Expand` ended the subtree that runs by bucket, and the aggregate above it divided its input too late | Both corrected; not measured on those machines |
| New operators for each bucket gained nothing | Presumably, their tables grew from empty | Aggregates, joins and sorts keep their memory |

## What stands in the way

Writing and reading a row take about 40 ns in some 40 passes, of which the scatter and reading it back are a quarter, and no other has over 6%. Sorting a frame costs a few
ns and saves about 7 bits. By counting, a frame's headers take about 45 bytes, 16 of them for an identifier's layout.

## The plan for 8 TB

The planner's counts for a join of three tables at `sf150000` on 250 workers, with 800 MB a morsel. Nothing ran at this size.

| Threads a worker | Partitions of the first scan | Buckets in all | Morsels a thread: scans; first join; second join |
|---|---|---|---|
| 4 | 16,384, for memory | 65,536 | 65; 33; 16 |
| 32 | 4,096 | 65,536 | 8; 8; 8 |
| 64 | 2,048 | 131,072 | 4, limited by the generator's splits; 8; 4 |

The first scan's 65,536 morsels write about 9 million rows each, so its frames have **70 to 140 rows, against a goal of 500**. By the first table, that costs 8 to
15% of bytes. Eight morsels for each of 8,000 threads on both sides would need two trillion rows for that goal. One header for all buckets of a partition, or
the threads' common scatter, would remove the cost.
