# A preempted query waited for an unrelated query, on an almost empty spool

- **Found by:** An independent tester of the core. It came with [the preemption](unfinished-objects-fill-spool.md), which no release has had.
- **Symptom:** A query that needed 94 MB of a spool of 300 MB was preempted. After the query that held 207 MB had ended, it still waited for a long one that held 9 MB,
  for up to 12 hours. A new run of the same statement finished meanwhile.
- **Cause:** The wait ended only with the last query that had held 1% of the spool. It ignored the free space.
- **Fix:** `Preemptions` resumes the query early once the free space, less the reservations of others, exceeds what it gave up by 5% of the spool. The preemption stays in
  effect until its competitors end: if the spool fills again, the query is suspended before any other is preempted or fails, and the 5% double.
- **Failed attempts:** Two were rejected without a run. Ending the preemption when space is free would fail a query that needs the space of a second competitor too.
  Starting a new preemption each time would let two queries resume together after their last one, and endless output fill the spool without limit.
- **Cost:** A query that still does not fit runs its refused attempts up to five more times, and each time delays other large queries for 30 s. Output that it saves early takes
  space like that of a new query, so a competitor's [unforeseen output](late-output-fills-spool.md) can meet it. A query still waits for the end of a competitor whose
  unfinished output held 10% of the spool, since nothing shows how much that one needs.
- **Test:** `SpoolPreemptionTest`.
