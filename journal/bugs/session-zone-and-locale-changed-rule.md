# The client's locale and time zone changed a row filter

- **Found by:** An independent tester of login and access rules (the locale), and a review of the limits in the manual (the zone).
- **Symptom:** With a German locale, `format_datetime(t, 'EEE') NOT IN ('Sat', 'Sun')` passed the weekend's rows. A time zone shifted every
  condition that named none.
- **Cause:** Rules and views are evaluated in the session, which the restricted user chooses.
- **Fix:** `SessionUseFinder` follows a filter, a mask, and each condition in a view of a denied table through the definitions of its columns. If
  a call there uses the zone or the locale, the session must have `security.rule-time-zone` and `en-US`. A `now()` that is only compared or moved
  to a named zone is exempt.
- **Failed attempts:** The first version exempted a view's outermost projections and checked all the rest. A tester showed that this missed a
  `CASE` or a sub-query in the SELECT list and a rule on a computed column, and that it refused a formatted column below `LIMIT` or `UNION ALL`.
  It also missed `localtimestamp`, whose call has the name of `current_timestamp`.
- **Cost:** A client in another zone must set its zone to use such a rule or view.
- **Test:** `RuleMeaningTest`.
