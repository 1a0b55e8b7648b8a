# Review of the tests and promises that later fixes changed

Models that wrote none of the changes read `224abbed..79d55297`, commit `4e78fc82`, and `853ef792..ed830d46`. The verdicts are readings, unless a row says that something ran.
"Repaired" means that the check was weaker, and that its developer's repair was read too.

## What is still weaker

- One statement that exhausts the leader's heap with small arrays may restart each coordinator once. The test of `224abbed` allowed one exit in all.
  Only a gentler workload requires one restart now. The rest is a [known issue](bugs/one-statement-takes-the-majority.md) with expected failures.
- The limit of nested values in a text row is twice as high for null fields, and its test follows it.

No promise is weaker than in 0.4.0. Known issues break P3, P5 and P7 as they are worded.

## Tests and checkers, up to `79d55297`

| Check | Change | Verdict |
|---|---|---|
| `StoreFailureTest`, a burst | Listings fail instead of being frozen. It repeated every failed round for 90 s | Repaired: one round, with a concurrent case. It allows two queries if the submissions take over 3 s, the documented limit |
| `CoordinatorHeapIT` | Unpaced allocation, leaks and commits; all three coordinators return. It had no upper bound on restarts, and no second query | Repaired, and stricter except that each coordinator may restart once, where only one could exit |
| `WorkerIsolationIT` | Unchanged, but a worker now restarts itself unnoticed | Repaired: it requires no restart |
| `QueryIsolationTest` | Four tests of the deleted heap heuristic are gone, two of them expected failures | Stricter for an ordinary kill. **Weaker:** only `HeapFailoverIT` requires one failover. That an unrelated planning job survives is now an expected failure |
| `TextMisreadTest` | Runs without the search for late values, which no user can set | Repaired: `TextOrderTest` has most of those inputs at the default. Nine ran at the default: each was typed or its order refused, except `9` beside `n/a`, which is now text, as in the first rows |
| `TextMisreadTest`, a number after `NA` | A refusal that b1c3de9f had added became an expected failure | Repaired: `LateTextOrderTest` requires the refusal |
| `TextOrderTest`, `9 kg` | The expected failure became a test of text order | Accepted as a wrong test, since `36 months` must be ordered as text. It is a ruling, not a fix |
| `KnownTextIssuesTest` | The expected failure became a required refusal | Accepted: the bytes have two readings, and no wrong row passes |
| `UnreadableHiddenValueTest` | Moved; six tables and three users | Stricter |
| `CopiedDatabaseTest`, an empty ledger | Restores a real copy; no longer an expected failure | As strict |
| `DivergedCatalogTest` | Two tests moved; the class may no longer skip tests | As strict; the list of skips is stricter |
| `IncompleteEvidenceTest` | An error instead of a warning | Stricter |
| `ChangedCatalogTest` | Its expected failure became `EarlierRegistrationTest`, and an expected failure for REST | As strict, from the collector's first pass on |
| `RaftLogTest`, a large snapshot | Proposes an entry again only if its term ends | As strict |
| `AdoptionTest` | The refusal of milliseconds became tests of a copy | As strict: exact rows, and no reference to such a file |
| `StoreFailureTest`, an old URL | The URL has a monotonic time too; one more case | As strict |
| `DistinctPlanTest` | 2 scans instead of 4 | Stricter |
| `CommitPriorityTest`, `YieldPointsTest`, `PostgresCatalogIT`, `GuardedExpressionTest` | One `@ExpectedFailure` removed from each; workloads unchanged | Stricter |
| `LocalRun`, `SchedulerScaleIT`, `GatewayFormatTest` | More assertions | Stricter, or as strict now that nodes restart themselves |
| `FailingKeyFuzzTest`, `HeapGuardTest`, `KnownViewIssuesTest`, `ResultRetentionTest`, fixtures | Extracted helpers, renames, new parameters | As strict |
| `4e78fc82`, the promise check | After a miss, holds a statement whose limit is at most 2 s | As strict: no rule or allowance changed. The hold also delays other clients |

## Tests, from `853ef792`

| Check | Change | Verdict |
|---|---|---|
| `TextMisreadTest`, late offsets and numbers | Two tests of a refusal in planning became outcomes of statements in `LateTextOrderTest`. `-05`, `+0530` and `+00:00` were lost | Repaired, and stricter: an expected failure passes |
| `HiveCatalogTest`, nested values | Twice the elements, since a null field counts half; null structs too | **Weaker** limit, by the fix of a regression. It now also reads a row just below the limit |
| `RuleMeaningTest`, a maximum | Three accepted conditions are refused. Their replacements required three forms of the open leak | Repaired: those are expected failures. The old cases were wrong, since they select hidden rows |
| `RuleMeaningTest`, masks | Asserts the text that two reasons share | As strict: no other error has it |
| `KnownViewIssuesTest`, an older view | The expected failure became `EarlierViewTest` | Accepted as a wrong test: it required the refusal of a valid query. The new ones use a real rename, and require a refusal only where access rules depend on the view |
| `MaterializedViewTest`, types | The literal has no nanoseconds | Stricter: it had accepted rounding, which `neverRoundsATime` forbids |
| `SharedStorageTest`, a missing file | A recorded rejection instead of a repeated error | As strict: a paused earlier call must be rejected too |
| `StoreFailureTest`, an outage of the queue | The pending cancels are unreadable too | As strict. With the old fault, 58 of 60 cases ran and passed. In the other two the cancel now reaches the store and takes effect, which their names exclude |
| `StoreFailureTest`, a kill after a restart | Polls to the end instead of once | As strict: a poll that overtakes the kill now commits, and the error's name is required |
| `WorkerTest`, shared inputs | A new test of a wait became one that forbids it | Accepted as a wrong test: the wait was a [regression](bugs/short-join-waits-for-underestimated-table.md). Both are later than `853ef792` |
| `ProcessRestartTest` | Fills the heap until eight errors in a row | Stricter: the intermittent expected failure must pass for coordinators, and must fail for workers. It ran once |
| `LocalClaimsTest` | 0.4.0's line format, without an enabled procedure | Stricter |
| `RollingRestartCommandTest`, `CommitReaderTest`, `PostgresCatalogIT`, `UnreadableHiddenValueTest`, fixtures | Extracted helpers, one more table, and options that keep the old behavior by default | As strict |
| `ScriptedCluster` | A registration during which the leader changes gets no status | As strict |

## Tests of heaps and of the log's eviction

These ran on 3 cores of a shared machine.

| Check | Verdict |
|---|---|
| `QueryIsolationTest.taskSurvivesEvictionsThatAnotherQueryCauses` | As strict: it is 0.4.0's expected failure, unchanged. It fails at its wait for an attempt, and never reaches its last assertion |
| `WorkerHeapIT` | Stricter than the simulation for a real leak: exact rows for both queries, and exactly one restart. It does not cover five evictions, so both tests are needed. It passed once |
| `HeapFailoverIT` | **Weaker** than `224abbed`'s `exhaustedHeapStopsOnlyOneCoordinator`: it requires exactly one restart, but only the job gets the error, and the election timeout is 20 s. It passed once, and its expected failure failed at the unrelated query |
| `CoordinatorHeapIT.commitThatNeverGetsTheErrorRestartsOnlyOneCoordinator` | As named: 3 restarts in one run |
| `CacheEvictionTest` | It can fail, and was deterministic: 25 of 25 passes with the fix, and 5 of 5 deadlocks in new JVMs without it. A repetition in the JVM of a deadlock passed, probably because its wait matched the thread that had hung |

## Promises, against 0.4.0

| Check | Change | Verdict |
|---|---|---|
| P3 | Failovers had added up to a minute to the client timeout | Repaired: 0.4.0's wording, and an expected failure |
| P5 | Three more errors could follow delivered pages | Repaired: 0.4.0's wording, and two expected failures. Status 401 ends no query |
| P5, the errors after the last attempt | `FILE_MISSING` and `EXCEEDED_LOCAL_MEMORY_LIMIT` are named | As strict: 0.4.0 named none here, and its code gave both |
| P7, an exhausted heap | Another query could fail if its planning or commit spanned the event | Repaired: the exception is gone, and is a known issue. Three restarts are stricter than nine failovers |
| P7, a late defect | "Within a minute" had become "after about the same time" | Repaired |
| All other changes | | As strict or stricter |

## New expected failures, up to `79d55297`

All ten ran, and each failed at the assertion that its name describes. Two have been replaced, as the tables above show.

| Check | Verdict |
|---|---|
| `OutOfMemoryHandlerTest.unrelatedJobThatSpansAnExhaustionIsLeftToTheNextLeader` | It names a real bug, but its input equals that of a case that must behave otherwise. `HeapFailoverIT` now shows the bug on real processes |
| The seven others | As named |
