# The upgrade from 0.2.0 loses unread detached results (open)

- **Found by:** an independent tester of the upgrade.
- **Symptom:** `admin drain --wait` reported a cluster of 0.2.0 as `DRAINED` and named no query, although the manual said that it waits for
  unread results. Emptying the cluster lost a detached result.
- **Cause:** Release 0.2.0 does not list unread results, and the gateway and the command took the missing list for an empty one.
- **Partial fix:** `blockingQueryIds` is null for such a cluster, `drain` prints a warning, and the upgrade steps say to have the results
  read first. The drain still cannot wait, because the old cluster does not tell which results were read. A refusal was rejected, since it
  would stop every scripted upgrade, also of a cluster without detached queries.
- **Test:** `DrainCommandTest`, with the wait as an expected failure.
