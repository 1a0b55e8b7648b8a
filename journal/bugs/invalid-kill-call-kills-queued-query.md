# An invalid call of `kill_query` killed a queued query

- **Found by:** An independent tester of recorded histories.
- **Symptom:** `CALL nosuch.nosuch.kill_query('ID', 1, 2, 3)` succeeded for a query in the gateway's queue.
- **Cause:** The gateway recognized the call by the last part of its name and left its validation to a cluster, but runs it itself if the target is queued or the cluster refuses the call.
- **Fix:** `KillCallValidator` first resolves the name with the session's catalog and schema, and checks the arguments' number, names and literal types.
- **Second fix:** It also counts the `USING` values, and accepts only a message that cannot fail: literals, parameters, `current_user` and their concatenations.
- **Rejected:** Letting a cluster evaluate the message. A query often waits because no cluster has a leader, and the probe would be a second entry in the history.
- **Cost:** The gateway has no analyzer, so any other message gets `NOT_SUPPORTED` where it runs the call, and kills nothing. An unqualified name without a session schema gives `PROCEDURE_NOT_FOUND`, where a cluster gives `MISSING_SCHEMA_NAME`.
- **Test:** `QueuedKillTest`.
