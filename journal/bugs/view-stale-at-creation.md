# A new view was stale

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** A view with an `array(time(9))` column failed every read with VIEW_IS_STALE. At the top level, `time(7)` was rounded, and
  23:59:59.9999999 became midnight.
- **Cause:** The catalog's lower precision was excused only at the top level, and the values were cast to it.
- **Fix:** A view keeps the query's precision at every level.
- **Cost:** `DESCRIBE` of the view still shows the stored precision.
- **Test:** `writes/6-stored-types.test`.
