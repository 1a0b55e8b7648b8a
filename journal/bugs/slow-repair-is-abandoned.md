# The finished copy of a slow repair was ignored

- **Found by:** an independent tester of the coordinator.
- **Symptom:** With `spool.repair-rate=150kB`, an 8 MB result had its second replica after 169 s and five copies. Release 0.2.0 took 50 s.
- **Cause:** A copy that is overdue is given to another target, and the first target's success was ignored.
- **Fix:** The leader remembers overdue copies, does not delete them as surplus, and logs the first that succeeds.
- **Failed attempts:** None.
- **Cost:** The other target still makes a copy, which is then deleted.
- **Test:** `SpoolOutageTest.overdueCopyEndsItsRepair`.
