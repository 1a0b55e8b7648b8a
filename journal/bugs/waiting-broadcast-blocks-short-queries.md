# A short join that waits for shared memory blocks all short queries

- **Found by:** An independent tester of the scheduler.
- **Symptom:** A count of 25 rows got no response in 60 s, beside a long and a short join whose broadcasts did not fit together.
- **Cause:** A worker looked only at the head of each queue, and kept admitting attempts of the long stage, which was therefore never unloaded.
- **Fix:** An attempt without shared inputs passes one that waits for the pool. A waiting short attempt stops the admission of the stages that occupy
  the pool.
- **Failed attempts:** None.
- **Second cause:** The leader counted the waiting attempts against a worker's short slots, and they could fill all of them. A heartbeat now names
  those that have waited 1 s, or 8 s in a medium slot, and the leader demotes their stage. That query then waits in a lower class, and other short ones for
  about a second. `ShortSlotsTest.aShortQueryDoesNotWaitForAttemptsThatAwaitSharedMemory` tests it.
- **Cost:** The long stage leaves threads idle until its running attempts end, and loads its broadcast again.
- **Test:** `AttemptSlotsTest.aShortAttemptThatWaitsForTheSharedPoolBlocksOnlyStagesThatOccupyIt`.
