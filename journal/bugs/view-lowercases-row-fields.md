# A view changed the case of row fields

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** `ROW("userId" integer)` became the JSON key `userid` through a view.
- **Cause:** The catalog stores names in lower case, and the view cast its rows to the stored type.
- **Fix:** A view returns the query's field names, which also corrects stored views. A table's names stay lower case, like its columns, and
  the manual now says so.
- **Cost:** `DESCRIBE` of the view still shows the stored, lower-case type.
- **Test:** `writes/6-stored-types.test`.
