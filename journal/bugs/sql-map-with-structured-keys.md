# A map with row keys crashed `bobbin sql`

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** `SELECT map(ARRAY[ROW(1, 'a')], ARRAY[2])` ended with a stack trace about base64.
- **Cause:** Trino's Java client decodes no map key of a row, array or map type.
- **Fix:** The command fails with a message that names the cause and `map_entries`. It still cannot print such a map.
- **Test:** `SqlSessionTest.explainsAMapThatTheClientCannotDecode`.
