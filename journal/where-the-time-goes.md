# Where the main job's time goes

**This is not the full size.** The overnight query scans 30 TB and shuffles 8 TB on 250 machines. No cluster was available, so this run used
one virtual machine with 32 AMD EPYC cores, 128 GiB and one disk, and nothing else on it. It has a thousandth of the shuffle, and no network.
[Scaling from 18 to 250 machines](scaling-on-machines.md) has the last figures from separate machines.

A *machine* here is a worker (4 GB) and a spool node that are pinned to two cores of their own. There are 14 in 7 racks, and the coordinators
and the gateway share the other four cores. The query is the suite `shuffle` on 930 million rows of Parquet. It reads 15.7 GB and spools
8.05 GB twice. Every run returned DuckDB's rows, and none recomputed a saved task.

    bin/bobbin-benchmark generate freight --scale 150 --seed 52 --output data/freight
    journal/where-the-time-goes.py "$PWD/data/freight"

## The time and its limit

| Seconds, in the order of the runs | No faults | Standard fault mix |
|---|---|---|
| Commit `449a3e61` | 27.2, 29.9, 23.1 | 25.9, 29.0, 34.2 |
| Release 0.4.0, alternating with it | 33.7, 22.0, 32.9 | 31.7, 26.1, 28.4 |
| **The limit: the disk** | **18.2** | |
| The limit if the disk were free: the tasks' 228 to 249 CPU seconds on 28 cores | 8.1 to 8.9 | |
| DuckDB on all 32 cores, one cold pass each, with no durability | 21.9, 23.1, 20.3 | |

The disk's limit is the time that 14 concurrent `dd conv=fsync` take to write the 16.1 GB of both replicas, with random bytes, on a second
virtual machine of the same type. It is the median of 12 runs, which took 7.5 to 23.5 s. **The median query takes 1.5 times that limit**, and 3.6 times
the disk's best run. The second limit counts this code's CPU time, so it is no limit of the hardware. The disk varies by more than the
faults or the fixes since 0.4.0 cost, so these runs show neither cost.

Wrong guess: a first probe wrote 7.3 GB of zeros in 2.6 to 2.8 s, which would have put the limit at 6 s. The disk does not sustain that.

## The table

These are the median runs of `449a3e61`. A machine has finished a stage when its last saved task of that stage ends; 90% is 13 of 14.

- *Cores* is the percentage of the machines' core time from the stage's start to the 90%, sampled from `/proc` every 50 ms. Computing is the
  workers' user time. Sending is their system time and all time of the spool nodes, so it includes copying into the page cache. Disk is idle time
  with a pending disk request. Stages that overlap share their samples.
- *Slots* is the percentage of the stage's [slot time](../docs/sql.md) that waited for input, for the spool's sync, for a core, and for a turn behind
  another stage or at the barrier. It covers the whole stage.

| Stage, tasks | Start, s | 50% | 90% | Last | Cores: computing, sending, disk, idle | Slots: input, sync, core, turn | Why the last was last |
|---|---|---|---|---|---|---|---|
| **No faults, 27.2 s** | | | | | 36, 8, 51, 5 | | |
| First scan, 280 | 1.13 | 11.06 | 11.07 | 11.09 | 31, 6, 61, 1 | 13, 52, 5, 4 | No tail |
| Second scan, 151 | 2.55 | 13.00 | 13.00 | 13.00 | 25, 6, 67, 2 | 5, 51, 2, 35 | No tail |
| First join, 256 | 13.02 | 19.28 | 19.29 | 19.30 | 54, 11, 32, 4 | 2, 39, 10, 0 | No tail |
| Third scan, 158 | 18.53 | 21.65 | 21.65 | 21.66 | 18, 3, 74, 4 | 0, 71, 2, 15 | No tail |
| Second join, 168 | 21.67 | 26.02 | 26.05 | 26.07 | 45, 9, 42, 4 | 2, 47, 9, 2 | No tail |
| Aggregate, 144 | 26.08 | 27.02 | 27.03 | 27.03 | 76, 18, 0, 6 | 4, 3, 22, 3 | No tail |
| Result, 1 | 27.04 | | | 27.08 | | | |
| **Standard fault mix, 29.0 s** | | | | | 31, 7, 50, 12 | | 27 failed attempts and 11 duplicates |
| First scan, 280 | 1.09 | 12.62 | 13.99 | 14.01 | 23, 5, 68, 3 | 14, 51, 4, 13 | No tail |
| Second scan, 151 | 2.56 | 14.44 | 14.44 | 14.45 | 21, 5, 70, 5 | 5, 48, 2, 40 | No tail |
| First join, 256 | 14.47 | 22.63 | 22.64 | 23.44 | 39, 9, 40, 12 | 11, 30, 12, 10 | A fault: a retry that started at 21.9 s |
| Third scan, 158 | 21.67 | 24.42 | 24.42 | 24.42 | 20, 4, 65, 12 | 0, 70, 3, 11 | No tail |
| Second join, 168 | 24.44 | 27.58 | 27.63 | 27.65 | 60, 12, 12, 16 | 4, 13, 18, 2 | No tail |
| Aggregate, 144 | 27.66 | 28.51 | 28.57 | 28.84 | 59, 15, 0, 26 | 3, 3, 17, 27 | A first attempt took 2.7 times the median for the same output, probably an injected straggler |
| Result, 1 | 28.86 | | | 28.90 | | | |

"No tail" is at most 0.02 s. The idle share under faults includes the cores of the two killed workers.

## What stands in the way

- **The machines wait for the disk.** Half of all core time is spent on it, and in the scans half to 70% of the slot time waits for the spool's sync.
  In several stages most machines finish within the same 10 ms, which suggests that one flush of the shared disk releases them all.
- **The tail is no problem at this size:** 0.07 s of 27.2 without faults, and 1.1 s of 29.0 with them.
- That follows from 14 machines on one disk. On 108 separate machines the disks were 7 to 12% busy, and the time went to the network and the barriers.
  So this table justifies no change for the real clusters. On one disk, only fewer spooled bytes would help, since both replicas must be synced.

Not measured: the full size, a network, more concurrent load, and the latency of single short queries. No speed work followed from this table.
