# Files of fastparquet with has_nulls="infer" were refused

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `FILE_CORRUPT`: a field has no repetition.
- **Cause:** That writer omits the repetition of required columns.
- **Fix:** A missing repetition means required in its files.
- **Cost:** None.
- **Test:** `UnreadableColumnTest`.
