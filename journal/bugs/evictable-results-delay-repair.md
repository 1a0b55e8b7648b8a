# Results beyond a quota delayed repairs

- **Found by:** An independent tester of the quota fix.
- **Symptom:** After the loss of one of three spool nodes, 8 and 10 objects still had one replica at 9 s, against none at 4 s before the
  fix. Another user's large query also saved its first task after 18 s in two runs, against 8 s in one.
- **Cause:** Commit c7f52535 let one user's idle results fill 70% of the spool. The repair copied them until its targets were full, and they
  were freed only every 15 s.
- **Fix:** That commit was undone. A user's early loss of an idle result is the lesser bug, since it has a named error and affects nobody
  else.
- **Cost:** [quota-frees-pages-early](quota-frees-pages-early.md) was open again, until its second fix.
- **Test:** `ResultRetentionTest.resultsBeyondTheQuotaLeaveHalfOfTheSpoolAndDelayNoRepair`.
