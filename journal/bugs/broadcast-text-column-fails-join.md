# A broadcast with over 1 GB in one text column failed its join

- **Found by:** The list of contradictions in the manual; read in the code.
- **Symptom:** The query fails instead of being planned again without the broadcast.
- **Cause:** The limit of a vector raised a generic error, and not an overflow of the shared input.
- **Fix:** `SharedRows` reports it as an overflow.
- **Cost:** None. It was not run with a real table of that size.
- **Test:** `SharedRowsTest`.
