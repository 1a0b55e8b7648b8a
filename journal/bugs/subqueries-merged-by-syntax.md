# Different sub-queries were merged

- **Found by:** An independent tester of functions and SQL syntax.
- **Symptom:** Two sub-queries on a view of `uuid()` were equal, and so were two that differed only in the quotes of a name.
- **Cause:** The cache used `Node.equals`, and looked for random calls only in the sub-query's own text.
- **Fix:** `RandomCalls` searches the analyzed plan, and `SyntaxTrees.getStructure` compares all fields. JSON_TABLE identifies columns by
  canonical name.
- **Cost:** Equal sub-queries with a random call each run. Not timed.
- **Test:** `rewrites.test`, `writes/6-stored-types.test`.
