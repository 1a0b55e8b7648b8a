# SELECT grouping() was an internal error

**Found by** the developer who fixed the routing of `kill_query`.

**Symptom.** The statement failed with `GENERIC_INTERNAL_ERROR`.

**Cause.** The grammar accepts it, and the parser library's syntax tree refuses it with an `IllegalArgumentException`.

**Fix.** `StatementParser` reports that exception as `SYNTAX_ERROR`.

**Cost.** None.

**Test.** `errors.test` in `SqlScriptTest`.
