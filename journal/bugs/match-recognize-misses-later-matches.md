# MATCH_RECOGNIZE missed matches after the first

**Found by** an independent tester of the functions.

**Symptom.** With a repeated group that can match no row, such as `(V* C*)+ B`, three of five matches were found.

**Cause.** `PatternMatcher` remembers failed branches to run in linear time. A branch also fails if it leads back to an open branch at the
same row, and that failure stayed recorded after the open branch had succeeded.

**Fix.** After a match, the records at its rows are cleared. Only those can depend on the path. Turning the records off for such patterns
was rejected, since they would then backtrack exponentially.

**Cost.** The failed branches within a match are explored again by an overlapping match. The time was not measured.

**Test.** `function-edge-cases.test` in `SqlScriptTest`, with Trino's answers.
