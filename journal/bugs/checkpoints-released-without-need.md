# Checkpoints were released although the spool had room for them

- **Found by:** An independent tester of resumed queries, from the code; confirmed in the simulation.
- **Symptom:** `resume_query` failed with "spool space was short" after one refused write of any query. With one spool node much larger than the others, it did so on an empty spool.
- **Cause:** A refused write released every checkpoint. And the free space counted a node only up to the others' room for second replicas, while the capacity that it was compared with did not.
  Admission made the same comparison.
- **Fix:** A refused write releases the checkpoints with the least work, up to its query's remaining output, and more after 15 s. The capacity is computed like the free space.
- **Failed attempts:** None.
- **Cost:** A query that needs more than its projection waits 15 s for each further release.
- **Test:** `SpoolCapacityTest.refusedWriteReleasesOnlyTheCheckpointsThatItNeeds` and `oneMuchLargerNodeDoesNotMakeAnEmptySpoolCountAsFull`.
