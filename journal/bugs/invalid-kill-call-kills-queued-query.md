# An invalid call of `kill_query` killed a queued query

- **Found by:** An independent tester of recorded histories.
- **Symptom:** `CALL nosuch.nosuch.kill_query('ID', 1, 2, 3)` succeeded for a query in the gateway's queue.
- **Cause:** The gateway recognized the call by the last part of its name and left its validation to a cluster, but runs it itself if the target is queued or the cluster refuses the call.
- **Fix:** `KillCallValidator` first resolves the name with the session's catalog and schema, and checks the arguments' number, names and literal types.
- **Failed attempts:** None.
- **Cost:** The gateway has no analyzer, so it still ignores a computed message and a wrong number of `USING` values. An unqualified name without a session schema gives `PROCEDURE_NOT_FOUND`, where a cluster gives `MISSING_SCHEMA_NAME`.
- **Test:** `QueuedKillTest`.
