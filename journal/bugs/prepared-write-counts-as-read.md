# A prepared write on a lost cluster got the error of a read

- **Found by:** The developer of [the fix for resumed reads](resumed-read-counts-as-write.md), by reading.
- **Symptom:** A prepared `INSERT` got `CLUSTER_UNAVAILABLE`, which says that it has no effect, if a line of a comment or a string ended in a semicolon and the next began with `SELECT`.
- **Cause:** The history has the text `PREPARE name FROM statement;`, and the `EXECUTE` on the next line. The gateway split it at the first such semicolon, and classified the remainder.
- **Fix:** The remainder must be an `EXECUTE` of a name, so that the start of the prepared statement decides. Any other text counts as a write.
- **Failed attempts:** The first fix recognized that with a regular expression, which took `EXECUTE IMMEDIATE` before a comment for the execution of a name. An independent tester
  found it. The check now uses the classifier's lexer.
- **Cost:** A prepared read with such a line always gets `COMMIT_OUTCOME_UNKNOWN` if it cannot move, as one whose text the gateway cannot find does.
- **Test:** `LostClusterOutcomeTest.aSemicolonInAPreparedWriteDoesNotMakeItARead` failed before the fix, and with the first one.
