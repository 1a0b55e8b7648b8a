# Machines that come and go

**Problem.** A worker's exit after SIGTERM cost each of its tasks a retry, and a spool node exited at once. A rolling restart waited for the
longest task. Killing one of three workers every 10 s could exhaust a task's retries.

## Termination notices

A spool node evacuates only the objects without a replica that stays. Copying everything takes 11 minutes for 64 GB at the repair rate, and is
wasted on a restart. Random replacements in `MachineChurnTest` found two mistakes in the first version, which together failed 5 of 600 seeds:

- A failed write was excused by notices since the attempt's start, but its nodes are chosen earlier, at its assignment.
- A stopping node refused writes before the leader knew why. It now accepts them until the leader drains it.

A further seed recomputed tasks, apparently because simulated readers ignored relocated inputs, which real ones use. The leader still takes a
read at outdated locations as evidence against the object, so it sends the new locations before it permits a stop.

With failovers between the notices, 67 of 120 seeds still used retries, since a new leader knows neither an adopted attempt's nodes nor
earlier notices. The failed write of an earlier term's attempt now uses no retry, and none of 80 seeds does.

## Placing retries

"The oldest worker" was our first idea. It is the worst choice when a fleet is replaced in turn, so `RetryPlacement` avoids uptimes near the
lost worker's. These are the simulated queries that finish, of ten, with 80 tasks and one of three workers killed every 10 s:

| Victim | Task, s | Without the rule | With it |
|---|---|---|---|
| Newest | 5, 15, 22 | 10, 10, 10 | 10, 10, 10 |
| Oldest | 5, 15, 22 | 10, 8, 0 | 10, 10, 0 |
| Random | 5, 15 | 10, 5 | 10, 8 |

Uptime predicts nothing under random kills, so the last difference may be noise. Tasks that take half of a worker's lifetime or more got
[a rule of their own](bugs/long-tasks-exhaust-retries.md) later.

## Growth

A new width at each stage boundary would make the plan depend on when a worker joins, and a fault shifts that time, so it would change the bits.
We plan for growth instead. The table has the input bytes of the busiest thread on four times the workers, summed over the stages, relative
to a plan for those workers. It comes from the model in `FullSizePlanTest`, not from timed runs.

| Workers, scale | Before | 16 equal waves, more partitions | Multiples of four waves, a larger task budget, more partitions |
|---|---|---|---|
| 3, 100 | 1.08 | 1.01 | 1.01 |
| 8, 100 | 1.55 | 1.36 | 1.36 |
| 8, 300 | 1.14 | 1.11 | 1.07 |
| 16, 1,000 | 1.05 | 1.27 | 1.13 |
| 62, 10,000 | 1.78 | 1.78 | 1.01 |
| 250, 100,000 | 1.33 | 1.33 | 1.33 |

More waves did not help, since the block budget caps them: a scan of four waves has half of its input in the first. More partitions lowered
that budget further. They no longer do, which brings the row of 16 workers under 1.1. We left the plans of 250 workers alone, and have not timed
the cost of the additional blocks on smaller clusters.

## Real processes

**Each row is a single run**, with all nodes on four cores of a shared machine, three workers of one thread, and the Python client. The query
is a partitioned join of TPC-H `lineitem` and `orders` at `sf10`, with SHA-512 for CPU load and floating-point sums. No task was recomputed.

| Fault | Seconds | Reference | Ratio | Failed attempts | Same bits as without it |
|---|---|---|---|---|---|
| Each worker and spool node replaced under a new ID, with SIGTERM; a stop took 1.3 to 2.5 s | 57.7 | 48.5 | 1.19 | 0 | Yes |
| Rolling restart of nine nodes onto a build with another scheduler constant | 80.9 | 63.7 | 1.27 | 0 | Yes |
| The oldest worker killed and replaced every 10 s | 55.6 | 52.4 | 1.06 | 5 | Yes |
| A random one, 29 times, under ten concurrent queries at `sf4` | 284 to 298 | | | 34 | All ten |
| One worker becomes four after 2 s, against four from the start | 61.4 | 44.3 | 1.39 | 0 | Yes |
| The same at `sf20` | 77.9 | 70.4 | 1.11 | 0 | Not compared |

A worker with another `operator-output` version was refused. Changing the rotation of exchange reads failed `FormatVersionTest` against a
recorded description, whose checksums were the same with two processors and without AVX.
