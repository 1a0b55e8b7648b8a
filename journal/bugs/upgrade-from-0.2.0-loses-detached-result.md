# The upgrade from 0.2.0 loses unread detached results

- **Found by:** an independent tester of the upgrade.
- **Symptom:** `admin drain --wait` reported a cluster of 0.2.0 as `DRAINED` and named no query, although the manual said that it waits for
  unread results. Emptying the cluster lost a detached result.
- **Cause:** Release 0.2.0 does not list unread results, and the gateway and the command took the missing list for an empty one.
- **Failed attempt:** A warning, which a script does not read.
- **Fix:** The old cluster tells neither which queries are detached nor which were read, so the gateway waits for all that it still lists.
  The upgrade restarts the gateways first, and `drain` fails behind an old one.
  An independent tester found that a killed query stays listed there, so the gateway remembers the kills that it forwards.
- **Cost:** The drain of an old cluster takes 15 minutes, or 24 hours after a detached query, unless the operator stops it.
- **Test:** `DrainCommandTest`, `QueryListingTest`.
