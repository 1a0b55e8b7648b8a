# Forty query shapes beside DuckDB

No suite had a regular expression, JSON, a cast or a sketch. The suite `shapes` has 40 queries that each stress one thing.

## Before the changes

`consignments` at scale 3, through the Python clients, with one worker of 4 threads. All nodes and DuckDB shared 4 cores of a busy machine.
The engines alternated for one warm-up and three timed runs, and all answers agreed. The cluster was new, so the first rows probably include compilation.

| Query | Bobbin's median, ms | Its worst | DuckDB's median | Ratio |
|---|---|---|---|---|
| `filter_numbers` | 336 | 358 | 35 | 9.71 |
| `case_buckets` | 227 | 271 | 98 | 2.31 |
| `double_math` | 294 | 313 | 134 | 2.19 |
| `decimal_products` | 120 | 126 | 32 | 3.79 |
| `wide_decimals` | 90 | 99 | 81 | 1.11 |
| `date_parts` | 144 | 203 | 107 | 1.35 |
| `date_trunc_week` | 117 | 130 | 105 | 1.12 |
| `date_arithmetic` | 97 | 106 | 75 | 1.30 |
| `casts_to_text` | 217 | 246 | 92 | 2.35 |
| `casts_from_text` | 206 | 229 | 171 | 1.21 |
| `like_patterns` | 246 | 249 | 309 | 0.80 |
| `text_functions` | 371 | 413 | 400 | 0.93 |
| `text_concatenation` | 281 | 327 | 448 | 0.63 |
| `regex_classes` | 589 | 593 | 191 | 3.09 |
| `regex_alternatives` | 660 | 664 | 119 | 5.54 |
| `regex_validation` | 570 | 588 | 162 | 3.51 |
| `regex_ignoring_case` | 860 | 923 | 200 | 4.30 |
| `regex_extract` | 412 | 447 | 356 | 1.16 |
| `regex_replace` | 442 | 447 | 169 | 2.61 |
| `json_one_path` | 513 | 524 | 268 | 1.91 |
| `json_four_paths` | 1098 | 1137 | 719 | 1.53 |
| `group_few_keys` | 97 | 110 | 56 | 1.74 |
| `group_many_numbers` | 513 | 522 | 389 | 1.32 |
| `group_many_texts` | 315 | 331 | 131 | 2.40 |
| `distinct_counts` | 156 | 168 | 164 | 0.95 |
| `distinct_sketch` | 183 | 200 | 52 | 3.54 |
| `percentile_sketch` | 474 | 479 | 284 | 1.67 |
| `cube` | 379 | 424 | 215 | 1.77 |
| `join_dimension` | 101 | 111 | 122 | 0.82 |
| `join_numbers` | 348 | 365 | 468 | 0.74 |
| `join_texts` | 436 | 645 | 255 | 1.71 |
| `full_join` | 444 | 479 | 166 | 2.67 |
| `anti_join` | 351 | 404 | 601 | 0.58 |
| `set_operations` | 362 | 403 | 212 | 1.71 |
| `top_rows` | 96 | 100 | 58 | 1.67 |
| `latest_row` | 258 | 290 | 175 | 1.47 |
| `window_frames` | 309 | 351 | 239 | 1.29 |
| `global_rank` | 287 | 306 | 127 | 2.26 |
| `unnest_parts` | 234 | 242 | 3180 | 0.07 |
| `one_row` | 151 | 160 | 55 | 2.74 |

## Changes

- **`regexp_like`** uses `LazyDfa`. No library was tried: each has its own syntax and Unicode rules, so the pattern would need a translator
  anyway. Instead, Joni is asked which ASCII characters each atom matches. Comparing random patterns with Joni found one difference: without regard to
  case, `[\W\d]` matches `ss`. Such classes stay with Joni.
- **Extractions and replacements** use `SequenceMatcher` if the pattern has no alternative and no repeated group.
- **`json_extract_scalar`** uses `JsonScanner`, which leaves invalid and unusual documents to the parser. It also helps a single extraction, so
  sharing one parse among several was not built.
- **Casts to text** write two digits at a time. A switch that mixed enum constants with type patterns had 7% of the samples.

The old build, the new one and DuckDB alternated as above, while a compiler shared their cores. The new build also has other changes of that day.

| Query | Old median, ms | Old worst | New median | New worst | DuckDB's median | New ratio |
|---|---|---|---|---|---|---|
| `casts_to_text` | 247 | 255 | 225 | 246 | 111 | 2.02 |
| `regex_classes` | 913 | 958 | 224 | 238 | 217 | 1.04 |
| `regex_alternatives` | 885 | 901 | 210 | 256 | 148 | 1.42 |
| `regex_validation` | 722 | 764 | 258 | 274 | 235 | 1.10 |
| `regex_ignoring_case` | 878 | 887 | 231 | 259 | 211 | 1.09 |
| `regex_extract` | 504 | 583 | 219 | 257 | 342 | 0.64 |
| `regex_replace` | 631 | 725 | 251 | 274 | 229 | 1.10 |
| `json_one_path` | 768 | 803 | 362 | 461 | 338 | 1.07 |
| `json_four_paths` | 1611 | 1688 | 840 | 913 | 1017 | 0.83 |

## Not changed

Snappy has about half of the samples of `one_row`, and probably of `decimal_products`. `full_join`, `group_many_texts` and `global_rank` have no dominant
operator method. The Vector API was not tried.

The smallest table query still has [a flat profile](query-latency.md). On an overloaded machine it took 67 ms of CPU time in all nodes, of which the
leader's scheduler had 6.7, the gateway's request threads 6.2 and the attempt 2.0.

## Second pass

On 4 cores of an overloaded Intel machine at scale 3, `bobbin-benchmark run shapes --server duckdb` ranked `one_row` (2.9), `full_join` (2.7) and
`distinct_sketch` (2.2) worst. After two warm-ups, `decimal_products` and `filter_numbers` were faster than in DuckDB, whose times varied fourfold under that load.

Two warm clusters with one worker of 4 threads then ran each query in turn, 11 times, or 7 for the percentile. The figures are the worker's CPU
milliseconds without its compilers, as median and range. The builds differ in all changes, but each query is dominated by the one in its row. All rows were equal.

| Change | Query | Before | After |
|---|---|---|---|
| A runtime filter of up to 1,024 `VARCHAR` keys has bounds, which prune row groups (`TextRange`) | `one_row` | 520 (510-570) | 250 (240-280) |
| Texts of unequal length are hashed, packed and encoded without masks up to the shortest length | `full_join` | 1,820 (1,560-1,980) | 1,610 (1,410-1,700) |
| Dense HyperLogLog registers have a loop of their own, and are serialized and merged eight at a time | `distinct_sketch` | 510 (380-620) | 450 (380-530) |
| Object states are measured once for each batch | `percentile_sketch` | 1,950 (1,600-2,190) | 1,790 (1,480-1,900) |
| `min` and `max` of long decimals skip a batch that cannot win | `decimal_products` | 150 (140-160) | 110 (100-140) |
| Eight digits, or a date, in one word | `casts_to_text` | 740 (590-800) | 580 (530-620) |
| A batch with one divisor uses its reciprocal (`UniformDivision`) | `sum(depot_id % 1000), sum(dwell_minutes / 60)` | 350 (310-410) | 250 (210-270) |
| | `filter_numbers`, whose remainder is computed for dictionary entries | 170 (170-180) | **180 (170-190)** |
| A kernel for the cast of integers to `REAL` | `double_math` | 1,000 (920-1,090) | 840 (770-890) |

The ranges of both sketches overlap. `one_row` looks up the least key, which is the best case for bounds: a random key prunes only a clustered table.

The suite `tuning` took 23.0 CPU seconds before and 22.4 after, as sums of the medians of three runs, which is within the noise.

In a microbenchmark of waybills, the text change took hashing from 35 to 27 ns a row, packing from 43 to 36 and encoding from 116 to 101, with the same bytes.
A second run gave 26 to 22, 33 to 31 and 92 to 82.

### What gained nothing

- **Wrong guess:** that the machine forbids loads to pass earlier stores, since most hot loops store at addresses that depend on data. Counting by random
  IDs takes 0.68 ns a row, and 0.67 with hoisted loads.
- A frame's text dictionary that hashes and compares whole columns of words: 97 against 101 ns, within the noise.
- `System.arraycopy` of a constant 32 bytes in `ShortBytes.copy`, and `RecodeOperator` with its fields in local variables.

### What remains

- `full_join` spends about a fifth of its samples in Snappy and 39% in writing the exchange, which DuckDB does not have. At least four fifths of its rows have no match, so the
  [bypass](sharing-and-bypassing-exchanges.md) of left joins could apply. That was not built.
- Two thirds of `percentile_sketch` are in the library's t-digest. Its sort decides the order of equal means, so another one could change results.

## Inputs larger than a worker's memory

`consignments` at scale 28, on 32 quiet AMD EPYC cores, with one worker of 4 threads. The join reads four columns of each side besides the key, and its build side
has 28 million rows of about 75 bytes, or four times 512 MB. The aggregation groups 112 million movements by consignment and depot, with a sum and a
maximum: about 105 million groups of 32 bytes, or six times. The configurations alternated after one warm-up of each worker, and their rows were equal.

| Query | Worker | Seconds | Task CPU seconds | Spilled |
|---|---|---|---|---|
| Join | 32 GB | 8.9, 7.3, 7.2 | 31.9, 27.7, 27.4 | 0 |
| | 512 MB | 12.5, 11.8, 11.6 | 34.7, 30.9, 31.0 | 0 |
| | 512 MB, `hash_partition_count=16` | 13.7, 14.6, 14.0 | 44.6, 41.9, 41.8 | 2,615 MB |
| Aggregation | 32 GB | 4.2, 5.9, 4.7 | 15.5, 21.3, 17.6 | 0 |
| | 512 MB | 5.9, 9.3, 6.8 | 18.4, 27.6, 21.6 | 2 MB |
| | 512 MB, `hash_partition_count=16` | 14.7, 18.6, 15.1 | 29.3, 34.2, 30.9 | 1,463 MB |

By default the planner makes tasks that fit, so operators hardly spill, and the ratios of the medians are 1.6 and 1.4 against a target of 1.5. Forced to spill, they are 1.9 and 3.2.
Wall time grows more than the tasks' CPU time. The small worker has a heap of 192 MB, and garbage collection had 20% of the samples in a profile of the spilling
aggregation at scale 8. With 800 MB at scale 3 it had 3%, and both queries took 1.4 to 1.5 times as long as in memory. Spilling itself was not changed.
