# `bobbin sql` dropped row fields that share a name

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** `ROW(111 AS id, 222 AS id)` was printed as `{id=222}`.
- **Cause:** A row was copied into a map.
- **Fix:** Fields are written pair by pair, in all formats.
- **Cost:** A JSON object in the output can have a key twice.
- **Test:** `SqlSessionTest.formatsEveryFieldOfARow`.
