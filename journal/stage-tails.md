# Stage tails

**Problem.** From 18 to 108 machines with the same rows on each, `shuffle.sql` went from 34 s to 50 s or more, and three quarters of the loss
were idle cores at the ends of stages. A task of 18.7 s among tasks of 2.7 s was not rescued. An attempt that had read all of its input looked
finished until it had spent four times the mean, and its duplicate went to the least loaded worker, however slow.

**All times here are simulated**, by `TailBenchmark`: two scans and two consumer stages on workers of four threads. The machines differ by a
factor of up to 2, one in 18 takes 3 times as long as the fastest, and a task reads its input in the first 70% of its time. The faults are 2%
failures, 2% stragglers, and a power loss of one rack in six after 20 s. These parameters are assumptions, not a calibration. The simulator has
no link contention and no fixed cost of a task, so it favors duplicates and small tasks. Nothing was timed on real machines.

## Speculation by predicted finish

Seconds, as the mean of 12 seeds. Each variant draws other faults, so differences of 1 to 2 s with faults mean little.

| Policy | 18 workers | With faults | 108 workers | With faults | Duplicates on 108, without faults |
|---|---|---|---|---|---|
| Before | 44.4 | 57.6 | 47.3 | 66.1 | 0 |
| **Chosen** | **39.4** | **50.4** | **39.7** | **58.7** | **28 for 4,665 tasks** |
| Without the workers' learned speeds | 39.9 | 53.8 | 44.4 | 64.1 | 17 |
| Without the progress curve | 40.6 | 50.9 | 40.2 | 60.4 | 19 |
| Replacements count against the limit on duplicates | 39.4 | 50.4 | 39.7 | 58.7 | 28 |
| Also duplicates that do not advance the stage's end | 39.2 | 49.9 | 39.6 | 59.0 | 62 |
| Also no last task for a worker that would end it later than the busy threads | 39.3 | 52.2 | 40.0 | 59.4 | 27 |
| Also no queued task on a slow worker in the last wave | 39.5 | 50.6 | 39.8 | 60.0 | 28 |

- **Speeds** gain the most. Duplicates, and queued attempts that are moved, go to the fastest idle worker.
- **The progress curve.** Each operator could report its own progress, but the phases would still need weights. The leader instead learns from
  a stage's winners at which part of their time they had read each tenth of their input. No message changed.
- **Replacements** gain nothing here, where a rack holds fewer attempts than a tenth of a stage's tasks. They reach the limit in a stage of one wave.
- **Wrong guess:** we expected that keeping the last wave from slow workers would gain much. Neither rule did, probably because a duplicate
  already limits what a slow worker costs. Both were dropped, and are not in the history.
