# A denied function was replaced by that of a later schema

- **Found by:** An independent tester of login and access rules.
- **Symptom:** With `redact` in two schemas of `sql.path`, a user who could not read the first got the second, weaker function, also in a mask.
- **Cause:** The search skipped the schemas that the user may not read.
- **Fix:** If the search finds a function, the call is denied when a skipped schema has the name too. A name that only a denied schema has is
  still not found, so its existence stays hidden.
- **Failed attempts:** None.
- **Cost:** One listing of each skipped schema for such a call.
- **Test:** `RuleMeaningTest.deniedFunctionIsNotReplacedByThatOfALaterSchema`.
