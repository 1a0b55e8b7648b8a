# The promise check could pass a defective system

- **Found by:** a reader of the tests.
- **Symptom and cause:** Each row had a rule that was wider than the promise.

| It accepted | Fix |
|---|---|
| A wrong result quota, which `fill_spool` turned off | The quota is on, and each filler has its own user. A small query may neither fail nor wait |
| Any number of recomputations while two spool nodes were absent, and any loss near a destructive fault | `ReplicaInventory` reads the object headers on the faulty nodes, and `ReplicaEvidence` allows only what those objects explain |
| Any `TRANSACTION_CONFLICT`, any number of times. One that had committed was invisible too, since the repetition updated its batch | Every submission is recorded, and needs a concurrent commit. A repetition inserts the batch again |
| Leftover files with `--merge` | The files are audited after `optimize` and `expire_snapshots` |
| Refused connections and hanging bodies after a gateway's kill, in CI | The HTTP client fails on both, and the stock clients run beside it. |
| Any closed connection of a stock client whose query overlapped a gateway's kill, even before a response or after the restart | The clients report whether the response had begun, and the query must fail before the restart. A lost JDBC submission is a violation |
| A MERGE that was given up after ten conflicts, if any other MERGE had succeeded | Ten consecutive conflicts of one statement are a violation |
| A planner that ignores cancels, once the reduced recursion was planned before its cancel | `ENDLESS_PLANNING` folds a constant of 10^12 steps, and must start no task. Both earlier recursions still run, under other names |
| A broken limit on the spanning query's attempts, up to its margin of work | The time of its winners is compared with the elapsed time |

- **Failed attempts:** A new batch number for each repetition of a MERGE would change its text, and so bypass the priority of a statement
  that conflicts repeatedly. The first run of `fill_spool` shared 4 cores with a second deployment and a build, and reported that it had filled only 47%. The second reached
  95.1%, but the check had not measured after its last filler, which it now does. Stock clients that arrived at a fixed rate piled up behind
  a restarting gateway on busy cores, until results outlived CI's retention of 15 s, so they run one query at a time. Four consecutive kills of the only
  gateway still stalled a query for 17 s on busy cores, so `CheckGatewayPromisesIT` keeps results for 65 s, which exceeds the delay that P4
  allows. Accepting a 404 after a long outage was rejected, since a lost queue entry gives a 404 too.
- **Cost:** The check depends on the format of an object's header. After several spool faults it still allows the recomputation of any earlier
  stage, and a damaged file counts against every object on its node.
- **Test:** `PromiseCheckerTest`, `TransportErrorTest`, `CheckPromisesIT`, `CheckGatewayPromisesIT`.
