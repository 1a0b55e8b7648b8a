# Review of the tests and promises that later fixes changed

A model that wrote none of the changes read `224abbed..79d55297`, and commit `4e78fc82`. The verdicts are readings, unless a row says that something ran.
"Repaired" means that the check was weaker, and that its developer's repair was read too.

## Tests and checkers

| Check | Change | Verdict |
|---|---|---|
| `StoreFailureTest`, a burst | Listings fail instead of being frozen. It repeated every failed round for 90 s | Repaired: one round, with a concurrent case. It allows two queries if the submissions take over 3 s, the documented limit |
| `CoordinatorHeapIT` | Unpaced allocation, leaks and commits; all three coordinators return. It had no upper bound on restarts, and no second query | Repaired, and stricter except that each coordinator may restart once, where only one could exit |
| `WorkerIsolationIT` | Unchanged, but a worker now restarts itself unnoticed | Repaired: it requires no restart |
| `QueryIsolationTest` | Four tests of the deleted heap heuristic are gone, two of them expected failures | Stricter for an ordinary kill. **Weaker:** nothing requires only one failover any more. That an unrelated planning job survives is now an expected failure |
| `TextMisreadTest` | Runs without the search for late values, which no user can set | Repaired: `TextOrderTest` has most of those inputs at the default. Nine ran at the default: each was typed or its order refused, except `9` beside `n/a`, which is now text, as in the first rows |
| `TextMisreadTest`, a number after `NA` | A refusal that b1c3de9f had added became an expected failure | **Weaker** than that fix, which was undone; as strict as `224abbed` |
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

## Promises, against 0.4.0

| Check | Change | Verdict |
|---|---|---|
| P3 | Failovers add up to a minute to the client timeout | **Weaker** wording; 0.4.0's code added more |
| P5 | Three more errors can follow delivered pages | **Weaker** wording; an early end of the rows is still excluded |
| P7, an exhausted heap | Another query can fail if its planning or commit spans the event | **Weaker**; now called a known issue, with an expected failure. The cost in failovers is stricter |
| P7, a late defect | "Within a minute" had become "after about the same time" | Repaired |
| All other changes | | As strict or stricter |

## New expected failures

All ten ran, and each failed at the assertion that its name describes.

| Check | Verdict |
|---|---|
| `ProcessRestartTest.sigtermStopsAProcessWhoseHeapIsFull` | **Intermittent:** it showed its bug in 1 of 5 runs, and passes either way |
| `KnownViewIssuesTest.anOlderViewIsStaleIfASubqueryLosesAColumn`, `OutOfMemoryHandlerTest.unrelatedJobThatSpansAnExhaustionIsLeftToTheNextLeader` | They name real bugs, but their inputs equal those of cases that must behave otherwise, so a fix needs new tests |
| The seven others | As named |
