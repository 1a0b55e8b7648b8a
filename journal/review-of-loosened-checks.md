# The checks that release 0.4.0 loosened, and its flaky tests

Each check below had changed without an independent review. A developer who had not made that change compared it with the earlier one, and
restored it where it was weaker. A second reader, who wrote none of it, then read each new change. Both are models. "Review" is that reader's verdict;
a third model, which wrote none of them either, read the checks that stayed as they were.

| ID | Check | Decision | Review |
|---|---|---|---|
| K97 | `SchemaHistoryTest`, a reuse whose schemas were removed | Restored: both columns are refused. The system was fixed | As strict |
| K98 | `SchemaHistoryTest`, a temporary return to a schema | Restored: no moved value is accepted. Without the metadata log it requires a refusal, which is a known issue | As strict against a wrong value |
| K99 | Eight deleted expected failures for CSV | Kept. Each input is in a test that requires a refusal, and the exact rows under each declaration | As strict. That an unlabeled total is data rests on a ruling |
| K100 | A late `1.234` after `0.5` | The old assertion was wrong. Its input is back, with every value | As strict |
| K101 | `SpoolCapacityTest`, the victim | The default `query.max-queued-time` is back. The old workload now requires both queries to succeed | As strict |
| K102 | Stage output of one user | Kept: stricter. Its added expected failure now passes | As strict: the workload of 200 MB is unchanged, and that of 145 MB is added. Neither is an expected failure |
| K103 | A query that cannot fit | The old 1,000 tasks are back, with a lower bound | As strict |
| K104 | `NodeFailureIT` | The default `worker.drain-timeout` is back | As strict |
| K105 | Status 409 for a write's cancel | Kept: stricter. `ProtocolClientTest` now tests the rule | As strict |
| K106 | A second query ID | Kept: it needs a recorded loss of the cluster. It does not check how soon a read moves | As strict outside that fault. Within it, the statement must be a read, its cluster must be the lost one, and every page must come from the last ID |
| K107 | The audit after `purge_garbage` | Kept. `GarbageCollectionIT` has the background collector | As strict for the files that must be gone, since the audit is unchanged. The promise check still does not audit the collector by itself |
| K108 | `RandomScenario`; `LocalRun` | Both errors now need evidence; the default `query.resume-retention` is back | As strict. No run has reached the check's kill of a leftover checkpoint |
| K109 | Files that are never damaged | Kept. `TokenExchangeTest` now damages a token | As strict |
| K110 | `SimulatedClient` | Every finished query's rows are checked again | As strict |
| K111 | Cancels that reach only the store | Status 503 stays, since it is accurate. The checks of the write's effect are back; one failed, and the system was fixed. A cancel also outlasts a restart without the store again (`StoreFailureTest`) | **Still weaker** where the cancel can reach neither the leader nor the gateway that is polled: a [detached write](bugs/detached-write-commits-after-held-cancel.md), a [kill](bugs/new-gateway-poll-overtakes-stored-cancel.md) and a [replayed URL](bugs/replayed-queue-url-starts-statement.md). Each has an expected failure and a known issue |
| K112 | `SharedPostgresStoreIT`, `WebUiIT` | The client's outcome and the 503 are required again | As strict |
| K113 | Tests of copies | Kept. Each kind of copy has a test that its files stay. Compared by names and shared assertions only | As strict against a loss, by the names of the tests: dumps, clones and linked or relocated copies each keep one. The variants for the states of the origin records went with those records |
| K114 | Tests of missing mounts | Kept. Each has a successor, and the remainder an expected failure. Compared by names only | As strict, by the names of the tests: `WarehousePathTest`, `MountTableTest` and `WarehouseMountIT` have the missing mounts. The case of a table of mounts that is not UTF-8 has no successor there |
| K115 | `CatalogFaultsIT`, locked rows | Restored: both inserts commit after the unlock | As strict |
| K116 | `CodecTest`, `AccumulatorTest` | Replaced by exact sizes | As strict |
| | `DistinctPlanTest` | The old query is back, with its rows and its 2 scans. It had 4, since the generator did not report the bounds of `nation`, within which the key cannot overflow. A table without bounds still gets the second join | The assertions are those of 0.3.0 |
| | `NodeLifecycleTest`; `ObjectStoreIT` | The default settings are back; kept, since it waits only for a precondition | As strict. The first waits 20 s longer, which is the default reuse time |
| K117 | Classes that may skip tests | Kept. In each of four classes, every test runs on at least one type of catalog. The list now has eight such classes | As strict: in the reports of one CI run, each test of the eight ran on at least one type |
| K118 | The promise check lacked undrops, resumes, exports and faults of the object store | All are added, with pauses of the leader inside commits, and a planted violation of each new rule | The new rules excuse no earlier violation |
| K119 | Flaky `GatewaySecurityTest` | The cause was a statement that another test left in the queue. Each test now checks that queue | As strict |
| K120 | Flaky `SqlScriptOracleTest` | **Cause not found.** It did not recur in 4 runs under load, 600 statements in a loop, a raced keep-alive of 1 s or 123 pauses of the JVM | The test is not changed, so there is nothing to review |
| K121 | Two intermittent expected failures | Replaced by three deterministic ones, and by `SchemaRemovalTest`, which passes | As strict |
| K122 | Flaky tests of recovery and membership | The second cause is gone. **The first is only bounded:** a peer that stalls for over 3 s cannot be told from a lost one | The fixes are in the product, and `recoveryAtStartupWaitsForASilentPeer` tests the first |
| K123 | Races in `ObjectStoreIT` and `PlanningTimerTest` | Both causes are gone | As strict: both keep their assertions. One waits for its precondition, and the other checks the end of the outage after the call has ended |

The reviews were readings. The restored tests pass, and except for K111's none was seen to fail against a broken system.
