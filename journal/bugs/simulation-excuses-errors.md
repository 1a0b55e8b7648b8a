# The simulation excused errors after nearly any fault, and ran without the result quota

- **Found by:** a reader of the tests.
- **Symptom:** One worker crash excused `SAVED_OUTPUT_LOST`, `RESULT_LOST`, `SPOOL_CAPACITY_EXCEEDED` and `TASK_RETRIES_EXHAUSTED`.
- **Cause:** The check knew only the kinds of the injected faults.
- **Fix:** `FaultEvidence` accepts a loss only if faults destroyed two replicas of the query's object (of three objects of one task for
  saved output), a spent budget only if five attempts were each failed by injection or by a fault of their own, and a shortage only if the
  output does not fit or a disk was full for 30 s. The result quota is on, except in the three classes that fill the spool with results.
  `LongSpoolOutageTest` adds faults of minutes, and accepts no error.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SimulationTest`, `LongSpoolOutageTest`.
