# A JSON path filter compared an empty document as JSON null

- **Found by:** An independent tester of the core, by comparison with Trino 483.
- **Symptom:** `json_exists('', 'strict $?(@ <> "a")')` was true, and `json_value('', 'lax $')` ignored `ON ERROR`.
- **Cause:** Empty text was read as JSON null. Trino writes it as `null`, but treats it as neither comparable nor a scalar.
- **Fix:** An empty document is Jackson's missing node, which becomes null on output. An empty `PASSING` value stays JSON null, as in Trino.
- **Failed attempts:** None.
- **Cost:** `json_value('', 'lax $' ERROR ON ERROR)` now fails.
- **Test:** The records with an empty `doc` in `json.test`, with the answers of Trino.
