# format_datetime printed a zone for a timestamp without one

**Found by** an independent tester of the functions.

**Symptom.** In a Berlin session, 12:00 was printed as `12:00 +00:00`.

**Cause.** A timestamp without a zone was treated as UTC. The comparison with Trino accepted any value of this function where Trino fails.

**Fix.** An unquoted `Z` or `z` is refused for such a type, as in Trino, and the comparison no longer excuses the function.

**Cost.** Queries that relied on `+00:00` must quote it or give the value a zone.

**Test.** `function-edge-cases.test` in `SqlScriptTest`, with Trino's answers, and `ScalarFuzzerTest`.
