# An unwritable store refused statements that need not wait

- **Found by:** An independent tester of the gateway.
- **Symptom:** With one waiting statement and a full disk, every new statement got status 503.
- **Cause:** New statements had to queue behind one that could not leave.
- **Fix:** While the store fails the dispatch pass, new statements go to a cluster directly.
- **Failed attempts:** None.
- **Cost:** They overtake the waiting ones meanwhile.
- **Test:** `QueueIsolationTest.statementThatNeedNotWaitRunsWhileTheStoreIsUnwritable`.
