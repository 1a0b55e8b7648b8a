# A PostgreSQL scan fails if large rows follow small ones

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** 15,000 rows with a NULL, followed by 15,000 with 6.4 kB, gave `TASK_RETRIES_EXHAUSTED` on workers of 1 GB.
- **Cause:** A fetch was sized by the largest row so far, and overflowed the driver's buffer of a 32nd of the heap. The protocol limits a fetch only by
  rows.
- **Fix:** The server follows each large row with filler rows in proportion to its size, which the cursor skips. A row limit is then a byte limit. One row
  that exceeds the buffer fails at once, with the remedy.
- **Failed attempts:** `COPY` was rejected by reasoning: the statement timeout would cover the whole scan, the idle timeout would not free a paused node's
  locks, and a parallel plan would change the order of rows between attempts.
- **Cost:** The server and `psql` took 1.2 to 1.5 s instead of 0.6 to 0.7 s for a million rows of four columns, two of them text (three alternating runs).
  Through Bobbin, a sum over such a table took 2.3, 2.9 and 2.9 s, and 2.1, 1.6 and 2.3 s in 0.4.0 (three alternating runs after a first, one worker of 1 GB, all processes on 4 cores of a shared machine).
  That includes the checks for replaced relations. Scans without variable-size columns are unchanged.
- **Test:** `PostgresCatalogIT.readsRowsThatAreLargerThanTheFirstOnes` and `aRowThatExceedsTheBufferFailsWithoutARetry`.
