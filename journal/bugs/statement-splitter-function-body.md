# `bobbin sql` cut a function body at its semicolons

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** `WITH FUNCTION ... BEGIN ...; END SELECT ...` failed with `SYNTAX_ERROR`.
- **Cause:** The splitter knew only literals and comments.
- **Fix:** `FunctionBodyTracker` follows the blocks of an inline function.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `StatementSplitterTest.keepsAFunctionBodyInItsStatement`.
