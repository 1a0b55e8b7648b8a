# The script splitter took an identifier named begin for a block

- **Found by:** An independent tester of the clients.
- **Symptom:** `json_object('a': begin)` in a function merged two statements into a syntax error.
- **Cause:** Every colon counted as a label, and every word `function` as the keyword.
- **Fix:** No statement starts inside parentheses, and the keyword must follow `WITH`, `CREATE` or `REPLACE`.
- **Cost:** None.
- **Test:** `StatementSplitterTest`.
