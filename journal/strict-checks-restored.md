# Four loosened checks are strict again

A comparison of the tests of two releases found four checks that had been changed to accept what the system did.

| Check | What it hid | Change |
|---|---|---|
| `CheckGatewayPromisesIT` kept results for 65 s instead of 15 | A result expired while its client could reach no gateway. | Up to 5 minutes without a gateway's probe do not count against the retention (`GatewayOutages`). |
| `FailoverTest` let a poll take 50 ms | Every request after 5 s of silence waited for a log entry. | A leader adds the idle time that it inherited, up to its grace period, to the timeout. Only a request after more than 55 s still waits. |
| `PromiseChecker` accepted a truncated response, and three kills of one Python request | Without HAProxy, a gateway's kill can fail a stock client. | Both are violations of the kind `GATEWAY_KILL`, like a lost JDBC submission. The cause is open, so CI has them as an intermittent expected failure. |
| `RandomScenario` accepted `EXCEEDED_SPOOL_LIMIT` | Nothing. Without the allowance, 19 of 3,000 seeds failed, each with results above the documented quota. | The evidence had counted every result that the user ever asked for. It now counts those that the log shows while the query was live. |

## Rejected without a run

- Restarting each retention when a gateway returns: a gateway that restarts repeatedly would keep every result for ever.
- Turning the quota off in the simulation: that changes its workload, and the quota would go untested under faults.
- A relay in the supervisor of `up` that buffers responses and repeats requests: it would duplicate `deploy/haproxy.cfg`, need its own TLS and
  memory limits, and fail clients when it is killed itself.
