# Writing Parquet

## The problem

A partitioned write gets batches that mix many table partitions, and has a fixed share of a task's memory. parquet-java's
writer takes one boxed value at a time and has a dictionary and page buffers for every open file and column.

## The design

Values are copied as they are into a page buffer for each partition and column, and encoded a page at a time. So the
dictionary of one column is in the cache while it is used, however many files are open, and the choice between dictionary and
direct encoding is made on a whole page, with nothing to undo. Finished pages are kept compressed. Over the memory limit the
largest row groups end, but their files stay open, so little memory gives small row groups and not small files.

Buffering raw rows for each partition and encoding a row group at once was considered and not built: it holds several times
the bytes for the same row group.

## Integers: PLAIN against DELTA_BINARY_PACKED

The first version wrote PLAIN and zstd, as other engines do by default. The guess was that reads would cost about as much as
from the Snappy files of the local benchmark. They cost 2.3 times the CPU, and a profile put 3,163 of 6,139 samples in zstd:
a PLAIN 64-bit key is three random bytes and five zeros, so zstd decodes a match for every value.

One pass of TPC-H SF10, with one worker of four threads. The machine was busy, so these are CPU times of single runs.

| Tables | Worker | S3 server | Samples in zstd | Size |
|---|---|---|---|---|
| local Parquet, Snappy | 46 s | | | 3.2 GB |
| Iceberg on S3, PLAIN and zstd | 104 s | 37 s | 3,163 | 2.4 GB |
| Iceberg on S3, delta and zstd | 62 s | 29 s | 535 | 2.2 GB |

The last row also has three smaller changes, which were not timed by themselves: responses are read into an array of their
exact size (the SDK's growing buffer had about 130 samples), blocks grew from 2 to 4 MB, and a task opens its next split early. The
fall in zstd samples accounts for 2,628 of the 3,049 that went; the delta decoder has 333.

The cost is compatibility with old vectorized readers. So the encoding is a table property that only Bobbin's own new tables
have. A table that another engine created keeps PLAIN, and costs what the second row shows. Spark 4.1, Trino 483 and DuckDB read
the delta pages; Spark and DuckDB were also tested with chunks that start with a dictionary and end without.

With the delta encoding, a dictionary must repeat each value 8 times, not 2, to be kept. Sorted keys with four rows each
would otherwise get one.

## Finishing files

A task first synced or uploaded its files one after another. With 2,526 daily partitions, the writer stage of 50 million rows
took 12.9 s on 8 cores for 55 s of CPU, so it was idle half of the time. Up to 16 files now finish in the background. The gain
was not timed by itself.

## Where the time goes

In a profile of a partitioned `CREATE TABLE AS` with PLAIN integers, the writer had 45% of the samples, of which zstd at level 1
was over half. Encoding the shuffle had 27%, and the scan 10%.

## Text that arrives as a dictionary

Copying and hashing each row's text was a fifth of a write. If a batch has at least two rows for each entry of its dictionary, the page now stores and hashes an entry once. A cache from
batch to batch would also save that, but each open file would need one. Three `CREATE TABLE AS` statements took 5.9, 5.4 and 6.2 CPU seconds before, and 4.9, 5.0 and 5.2 after, in three starts side by side on a shared machine.
The second build also had the [vector kernels](vector-kernels.md), which are about a tenth of that gain by the profile.

## Against parquet-java

The writer is worth its code only if it clearly beats the library. Both wrote the same 409,600 rows from vectors to one row
group that was discarded, with PLAIN integers, dictionaries, statistics and native zstd at level 1. parquet-java 1.18.2 got its
fastest entry: typed `ColumnWriter` calls, a column of a batch at a time, with no record assembly and no page headers. The figures
are CPU milliseconds of three alternating warm runs on a loaded machine.

| Table | Bobbin's writer | parquet-java | Size, kB |
|---|---|---|---|
| `movements`: integers and one short text | 32, 56, 34 | 106, 104, 91 | 7,619 and 7,620 |
| `consignments`: a UUID and a long text | 293, 178, 220 | 365, 420, 405 | 26,719 and 26,445 |
| TPC-H `lineitem` | 254, 170, 162 | 485, 327, 315 | 10,788 and 10,839 |

By the medians it is 1.8 to 3.1 times as fast, compression included, so it stays. Many open partitions were not measured.
