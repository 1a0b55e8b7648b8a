# The pages of the manual contradicted each other

- **Found by:** An independent reader who listed the promises of release 0.4.0, and found 26 contradictions.
- **Cause:** A change updated the page of its feature, and not the summaries in other pages or the promises.
- **Fix:** Each is settled by what the code does, or by a fix of the code. This was read in the code; only the fixes have tests.

| Topic | Decision |
|---|---|
| Protected files after a restore | The backup has their lists. Fixed in the code |
| Pages that a client has read past; detached pages "at least" 24 hours | The early release is gone from the code. A shortage frees a detached result only after it was read to the end |
| An Iceberg file that is overwritten with the same size | The cache checks the ETag. Fixed in the code |
| A copy of the database and the claim; a changed coordinator and the claim | The changelog was too wide in both cases |
| Rows of both runs of a moved read | The first run has delivered no row; the error's remedy was wrong |
| A query fails alone; every wait has a deadline; a failed REST `RENAME` has no effect | The promises stand, and now say that the known issues are the bugs that break them |
| An export is one atomic step | That step is `_SUCCESS` |
| Polls while the store is down | A read's first page can wait |
| When a checkpoint is freed | At a tenth of free space; other consumed stages at a quarter |
| Emptying a drained cluster | It loses checkpoints |
| Errors after delivered pages | P5 keeps its list, and the others are a known issue; see below |
| Idle results at a quota | [Fixed in the code](requested-result-freed-at-quota.md) |
| The client timeout and failovers | They add up to a minute, which is a known issue; see below |
| A write commits while no gateway runs | Only a detached one |
| Retries after exhausted memory; the error of exhausted retries | The changelog and the PostgreSQL page were wrong: the error is `TASK_RETRIES_EXHAUSTED` |
| Queries that fill the spool | [Fixed in the code](unfinished-objects-fill-spool.md) for unfinished output. Otherwise one fails by P5 |
| Every request is authenticated | Except a segment's; ended credentials have limited rights |
| Where to change the access rules | On every coordinator, and impersonation rules on every gateway |
| Every stored version is read | That holds for the listed formats. The origin records and unfinished expiries of 0.3.0 are not among them, and have an upgrade step |
| What a search covers | The whole SQL once a cluster's report has arrived |
| A single gateway on Kubernetes refuses connections | The gateway's page now requires two there |
| `ANALYZE`; writable `files` catalogs; a `FULL JOIN` with a random condition | All exist. The refusal of the last ended in 0.3.0 |

A later reading of the whole manual, against the fixes since, found these:

| Topic | Decision |
|---|---|
| `DROP SCHEMA ... CASCADE` is atomic "only in a JDBC catalog" | It is atomic except in a REST catalog |
| The gateway's `CLUSTER_UNAVAILABLE` says nothing about a write | A write no longer gets that error |
| An unconfirmed cancel survives a restart "if the store is up" | It is in the gateway's data directory too |
| The error after two exhausted heaps | It is `EXCEEDED_LOCAL_MEMORY_LIMIT` |
| User names are ASCII, or Latin-1 | The first holds for authenticated users |

## Two promises that the system does not keep in full

P3 and P5 were widened for these two cases, and later restored. Both cases are now known issues.

**Failovers add up to a minute to the client timeout.** A request that reaches no leader leaves no trace. A client that asks after 4 minutes and 59 s, during an
election, therefore equals one that has left, and a new leader must either give it time or fail it. P4 forbids the second. The minute is the time that P4 allows for a
failover. It only keeps an abandoned query longer, and [the earlier code](failover-restarts-client-timeout.md) added 5 minutes for each failover.
`FailoverTest.clientThatAsksJustWithinItsTimeoutSurvivesFailovers` and `frequentFailoversDoNotRestartTheClientTimeout` test both sides.

**More errors can follow delivered pages.** The promise is that the client gets an error, and never an early end of the rows. That is unchanged, and the list was
incomplete. No system avoids the added cases. A lost cluster has the only copy of the result, and another run would mix two attempts. A reader whose credentials have
ended must get no more rows. Whether a page fits depends on the heap of the gateway that the client polls later.
