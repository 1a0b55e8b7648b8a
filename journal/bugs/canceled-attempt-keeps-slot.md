# A canceled attempt whose thread never returned kept its slot

- **Found by:** The list of known bugs, from a reading of the worker.
- **Symptom:** A worker with a stuck thread in every slot started no other attempt.
- **Cause:** Only the thread itself released its slot and its CPU permit.
- **Fix:** `StuckAttempts` takes both after 10 s of heartbeats. Java cannot stop a thread, and ending the process would fail the attempts of other queries.
- **Cost:** Stuck threads can hold another 20% of the heap. Beyond that they keep their slots.
- **Test:** `StuckAttemptsTest`.
