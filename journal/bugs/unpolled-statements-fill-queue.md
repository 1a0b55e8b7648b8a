# Statements that were never polled refused other users

- **Found by:** A reader of the code.
- **Symptom:** In the simulation, registrations without a poll made an idle cluster refuse every user until they were abandoned.
- **Cause:** `LiveQueries.isQueueFull` counted them as waiting for a slot, which they never take.
- **Fix:** A query without a first poll for 2 s counts against its own user only. `query.statement-memory` bounds their total.
- **Failed attempts:** None.
- **Cost:** A registration at a full queue scans the live queries.
- **Test:** `CoordinatorMemoryTest.unpolledStatementsFillTheQueueForTheirOwnUserOnly`.
