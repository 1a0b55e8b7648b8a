# Leads on the gateway that changed no code

- **Found by:** Independent testers, by reading or from one run.

| Lead | Result |
|---|---|
| A query that cannot fit the spool fails only after a fifth of its input | [A random sample](../spool-projection.md) decides after about 20 tasks at twice the capacity. `SpoolCapacityTest.queryThatCannotFitFailsWithinATenthOfItsInput` tests it. A step of few tasks reads more first, and no promise bounds that. |
| A paused gateway counts its pause as its cluster's outage | `LeaderClient.getOutageDuration` does include it, but the next answer resets it. In one run with a pause of twice `gateway.failover-timeout`, none of eight clients failed, and the usage had no outage. At the default, no stock client keeps a request open that long. |
| Two user names beyond Latin-1 become one | Each byte of the header is one character, so `Łukasz` is garbled and stays distinct. A login or an impersonation accepts only ASCII names. |
| A drain does not wait for clean-ups or checkpoints | True, by reading. The uncommitted files of an emptied cluster stay until `remove_orphan_files`, which the manual now says. Waiting would block an upgrade for 12 hours after any failed write, and releasing a checkpoint would make a drain irreversible. |
| A kill by a `_gateway` ID without the store ends as `USER_CANCELED` | The tombstone has no reason. The statement is stopped, as confirmed. Not run again. |
| After a return to a release with `settings-v1.json` and a second upgrade, an older `settings-v2.json` is read | True, by reading, until the gateway's first read of the store. |
