# A repeated last request ended another client's hold on a drain

- **Found by:** an independent tester of the drain.
- **Symptom:** One of two attached clients repeated its last request, and the cluster became `DRAINED` while the other was reading.
- **Cause:** The log counted readers without identifying them, so every last response or `DELETE` closed one.
- **Fix:** Each attach gets a random reader ID, which the slugs of its URLs carry. The log holds the open IDs, so closing is idempotent.
- **Cost:** The reader records of `log` version 4 have one more field.
- **Test:** `UnreadResultTest.repeatedCloseEndsNoOtherReader`.
