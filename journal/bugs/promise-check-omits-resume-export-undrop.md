# The promise check had no resume, export, undrop or object store

- **Found by:** a review of the checks of release 0.4.0.
- **Symptom:** CI could not find a bug in those features under faults. No run in CI paused a leader inside a commit.
- **Cause:** An earlier extension had four allowances without evidence, and did not land.
- **Fix:** `--resume-clients`, `--export-clients`, `--undrop-clients` and the fault `fail_object_store`. Every statement is an ordinary
  observation, so the existing rules apply to it, and `TableAudit` compares each outcome with the tables and the files. The four new errors
  are accepted only where `ResumeAudit` or `UndropAudit` finds their cause in the record.
- **Also:** The check ran with `query.resume-retention=30s`, which hid a leaked checkpoint. It now has the default, and kills only the
  checkpoints that a client was told of.
- **Failed attempts:** With a random delay of the undrop, the purge won 38 of 42 races; with a delay of the purge, it wins 10 of 45. The
  first exports had one file, so their source now has two splits. Without a think time, the leader's heap ended 0.3 MB below the limit
  after 824 statements, since it still held 681 of them; the probable cause is [fixed](pauses-keep-ended-queries.md). The think time in CI bounds their number.
- **Fast cores:** The time limit adapts, but a leader checks it only every 500 ms, so by the code a short statement could always escape it.
  After one miss, `fault-injection.hold-file` therefore holds the later stages, if the limit is at most 2 s.
- **Result:** No violation in six runs with 2,212 statements and 56 faults, on 2 or 3 cores of an overloaded machine. The check has not
  been run against a build with a known bug in these features.
- **Cost:** One more test in CI, which took 3.5 to 5.5 minutes on those cores. It has not been timed on idle ones.
- **Not covered:** CSV exports, REST catalogs, Hive and Delta Lake, requests that reach the store late, the collector's timer, and resumes
  beside faults that destroy both replicas, whose evidence is kept under the failed query's ID.
- **Test:** `CheckPromisesIT.resumesExportsAndUndropsHoldWhileCommitsPauseAndTheObjectStoreFails`. `ResumeAuditTest`, `UndropAuditTest` and
  `BatchesTest` plant a violation of each rule.
