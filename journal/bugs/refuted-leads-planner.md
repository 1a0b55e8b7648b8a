# Leads of the planner, the functions and the access rules

These suspicions came from testers' readings, or from the "same mistake" of another bug. The developer tried or read each. Those with their own file are omitted.

| Lead | Checked by | Outcome |
|---|---|---|
| An `OR` of keys or a spatial join stops at a match and hides an error | 10 nested `EXISTS`, `NOT EXISTS` and outer joins, with and without `LIMIT` | Each raises its error |
| The bounds of a widened, added or renamed Iceberg column remove a needed deferral | 3 queries | Right. Hive's coercions and imported files were not run |
| A routine with a loop in a materialized view | 2 views | `FRESH` with the right rows, and `UNKNOWN` if the loop reads `now()` |
| A routine with a loop in a rule uses the session's zone | `RuleMeaningTest.conditionIsEvaluatedInTheConfiguredZone` | It uses the rules' zone |
| `current_groups()` in a view or a stored function, with unknown groups | Reading | One check in `CallAnalyzer` covers every text |
| A view of `$files` or `$snapshots` of a denied table | Reading | `canReadDirectly` tests the base table of every metadata table |
| Other forms of a renamed column in a view | `RuleMeaningTest` | **A leak**, [fixed](renamed-lookup-column-opened-filter.md) for new views |
| `ST_SymDifference` and `ST_Difference` of a collection; `ST_AsEWKT` with an empty member | 4 calls | Right |
| A materialized view stores `23:59:59.9999999` as midnight | 1 view | **A wrong answer**, [fixed](materialized-view-rounds-times.md) |
| `approx_distinct` of UUIDs, and of about 256 values, differs from Trino's | 100,000 UUIDs gave 95,936 | An estimate, here within two standard errors. The manual lists the other hash. The small groups were not run |
| `make_set_digest` refuses a decimal | 1 call | A missing overload, with an error that lists the others |
| `json_extract_scalar` of malformed JSON is NULL where Trino returns a prefix's value | 1 call | Not wrong: the text is no JSON |
| The payload layout of a shared join table depends on free memory | Reading | It chooses which columns are copied beside the index. A tester had seen no difference in rows; not run again |
| An idempotency key's digest omits the locale | Reading | The repetition returns the first run's count and writes nothing, which is the key's purpose. A retry from a client with another default locale must not fail |
