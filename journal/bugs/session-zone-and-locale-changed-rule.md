# The client's locale and time zone changed a row filter

- **Found by:** An independent tester of login and access rules (the locale), and a review of the limits in the manual (the zone).
- **Symptom:** With a German locale, `format_datetime(t, 'EEE') NOT IN ('Sat', 'Sun')` passed the weekend's rows. A time zone shifted every
  condition that named none.
- **Cause:** Rules and views are evaluated in the session, which the restricted user chooses.
- **Fix:** `DeviationFinder` finds the calls that use the zone or the locale in a filter, a mask, or a view of a denied table below its outermost
  SELECT list. They need a session in `security.rule-time-zone` and `en-US`. A `now()` that is only compared or moved to a named zone is exempt.
- **Failed attempts:** None.
- **Cost:** A client in another zone must set its zone to use such a rule or view.
- **Test:** `RuleMeaningTest.conditionInTheSessionsZoneNeedsTheConfiguredZone`, `conditionWithLocalizedTextNeedsTheDefaultLocale` and
  `independentConditionWorksInEverySession`.
