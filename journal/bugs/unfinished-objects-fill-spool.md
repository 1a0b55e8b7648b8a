# One of two queries that fit in turn failed

- **Found by:** An independent reader of the manual. P7 was first widened to allow it.
- **Symptom:** Two queries each had one task with about 55% of the spool as its output. On real processes, one failed with `SPOOL_CAPACITY_EXCEEDED` after 38 s.
- **Cause:** Nothing is saved before such a task ends, so [no projection](late-output-fills-spool.md) exists, and the only reaction to a full spool was to fail a query.
- **Fix:** If at least half of what that query holds is unfinished, and other large queries run, it is preempted instead: its refused attempts are canceled, and it
  waits until those queries have ended. In the same run they finished after 37 and 46 s. A query is preempted once by each leader, so endless output still fails.
- **What the brief decides:** If the space is taken by *saved* output, and each query needs more, one must lose saved work. A scheduler can prevent that only if it knows
  the sizes beforehand, or runs one query at a time. The brief says that a query fails with an explicit error if spool capacity is short, and that saved work is
  kept. That case [stays open](late-output-fills-spool.md). The query that fails has exceeded its own reservation most, and one within its reservation fails only if no
  large query has exceeded its own. P7 has its earlier wording.
- **Failed attempts:** None. Discarding saved output and recomputing it was rejected: it costs as much as the user's repetition, and some tasks cannot be repeated.
- **Cost:** The preempted attempts run twice. A query with endless output fills the spool twice, and delays other large ones for 30 s each time.
- **Test:** `SpoolCapacityTest.queriesWhoseUnfinishedObjectsFillTheSpoolTogetherFinishInTurn`.
