# One user's burst of large scans delayed the others' large scans

- **Found by:** An independent tester of the coordinator. It came with the [permits for large scans](large-scan-burst-causes-elections.md).
- **Symptom:** Another user's scan took 52 s behind a burst, and 21 s without the permits.
- **Cause:** `LargeScanPermits` served jobs in the order of their arrival.
- **Fix:** It serves the waiting users round-robin.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `PlanningQueueTest.usersGetPermitsInTurnAndACanceledJobTakesNone`.
