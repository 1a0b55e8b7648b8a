# A filter on a list of exclusions widened a view, a filter or a mask

- **Found by:** Independent testers of login and access rules, and of the clients and connectors.
- **Symptom:** A view with `NOT EXISTS (SELECT ... FROM blocked)` showed more rows to a user who had a row filter on `blocked`. After the first fix,
  so did `count(*) = 0`, `NOT coalesce(b.is_blocked, false)` above an outer join, and the mask `CASE WHEN id IN (SELECT ...) THEN '***' ELSE phone
  END`.
- **Cause:** A restriction applies inside every view and rule, and fewer exclusions give more rows.
- **Fix:** `ExclusionFinder` follows each value from a restricted table through all query levels, with the direction in which it can change. A text is
  refused unless each of its conditions can only stop being true, and no `CASE` falls through to more of a value.
- **Failed attempts:** The first version refused every table whose rule had a mask, so one `optional` mask for all tables disabled every such view.
  The second listed the excluding forms, and missed the ones above. The
  third took a maximum for any value of a visible row and ignored `coalesce`, so a tester of the planner widened views with `max(flag) = 0` and
  `coalesce(alias, name)`.
- **Cost:** A condition on an average, a rank or an upper bound on a count of a restricted table is refused too. A sum counts as growing with its rows, and a column may equal a value of a [first row](latest-filtered-row-widens-view.md).
- **Test:** `RuleMeaningTest.exclusionByAValueOfARestrictedTableIsRefused`, `inclusionByARestrictedTableIsApplied` and
  `maskMustNotShowMoreBecauseOfAFilteredTable`.
