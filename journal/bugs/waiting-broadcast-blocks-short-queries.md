# A short join that waits for shared memory blocks all short queries

- **Found by:** An independent tester of the scheduler.
- **Symptom:** A count of 25 rows got no response in 60 s, beside a long and a short join whose broadcasts did not fit together.
- **Cause:** A worker looked only at the head of each queue, and kept admitting attempts of the long stage, which was therefore never unloaded.
- **Fix:** An attempt without shared inputs passes one that waits for the pool. A waiting short attempt stops the admission of the stages that occupy
  the pool.
- **Failed attempts:** None.
- **Still open:** The leader counts the waiting attempts against a worker's short slots. If they fill all of them, other short queries wait until the
  long stage's running attempts end.
- **Cost:** The long stage leaves threads idle until its running attempts end, and loads its broadcast again.
- **Test:** `AttemptSlotsTest.aShortAttemptThatWaitsForTheSharedPoolBlocksOnlyStagesThatOccupyIt`.
