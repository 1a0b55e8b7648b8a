# A backward step of the clock made undrop_table restore the older table

- **Found by:** An independent tester of clock faults.
- **Symptom:** After a step of 45 s between two drops of one name, the call restored the first table.
- **Cause:** The wall clock ordered the drops.
- **Fix:** A drop's intent gets a time after those of all records of its name. Every earlier drop has written its intent by then.
- **Failed attempts:** None.
- **Cost:** One listing of the records for each drop.
- **Test:** `GarbageOutcomeTest.undropRestoresTheLastDropAfterTheClockHasSteppedBack`.
