# Expressions ran on dictionary entries that a filter had excluded

- **Found by:** The list of known bugs, from a reading of the code.
- **Symptom:** A function spent time and memory on a value that no remaining row had, so a filter could not guard against an expensive value.
- **Cause:** `DictionaryEvaluator`, and `DictionarySelector` in scans, evaluated a whole dictionary at once, and ignored only errors.
- **Fix:** Both evaluate an entry when the first row refers to it (`ReferencedEntries`).
- **Failed attempts:** None.
- **Cost:** While a dictionary has unused entries, a batch takes one more pass over its IDs for a filter, and two for an expression; not timed.
- **Test:** `DictionaryEvaluatorTest`, `DictionarySelectorTest.evaluatesNoEntryBeforeARowUsesIt`.

The same reading suspected that a long attempt under `SCHED_IDLE` could starve while it holds a lock that short ones need. That policy
is a low weight, so the holder still runs, and each waiter frees a core for it. In a model, not a worker, two idle and two normal threads
shared a monitor on two cores for 15 s. The longest wait was 106 ms, and 10 ms in a run beside two more busy threads. Nothing was changed.
