# A parameter in ROLLUP or SET PROPERTIES was not found

- **Found by:** A review of the code.
- **Symptom:** EXECUTE failed with a wrong number of parameters.
- **Cause:** The parser's `getChildren` omits those clauses.
- **Fix:** `SyntaxTrees` traverses the fields of the nodes. The search for recursive references uses it too.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `rewrites.test`, `writes/6-stored-types.test`.
