# A row filter with the current date was refused outside one time zone

- **Found by:** An independent tester of the access rules.
- **Symptom:** `signed > date_add('day', -30, now())` failed with `PERMISSION_DENIED` for every client whose zone was not `security.rule-time-zone`.
- **Cause:** The [first fix](session-zone-and-locale-changed-rule.md) refused whatever the session's zone or locale could change.
- **Fix:** The restricted table or the view is evaluated in the configured zone and in `en-US`. Each call that reads the session is wrapped in
  `$in_session`, which the optimizer does not look into. A view is still refused if a constant that the analyzer evaluates has another value there, and during a refresh, which records the session's zone.
- **Failed attempts:** A `CASE` with constant results first followed the session, so `coalesce(IF(..., '***'), phone)` was unmasked in another zone. A tester of the planner found that the arguments of table functions and the stored rows of a
  materialized view still followed the session, and that the wrapper failed for the lambdas of `json_value`. One wrapper around the whole rule would not survive constant folding.
- **Cost:** In another zone, a wrapped cast of a column prunes no files. Not timed.
- **Test:** `RuleMeaningTest.conditionIsEvaluatedInTheConfiguredZone`, `conditionIsEvaluatedInTheDefaultLocale` and
  `usersOwnExpressionsKeepTheSessionsZone`.
