# A `substr` start before the value's beginning lifts a mask

- **Found by:** An independent tester of the core.
- **Symptom:** The mask `substr(card, IF(EXISTS (TABLE blocked), -100, -16))` gives other users an empty string, and all 16 digits to a user whose
  filter hides the rows of `blocked`. 0.4.0 does the same.
- **Cause:** `ExclusionFinder.canOnlyAdvance` takes a greater negative start for a shorter result. That is false if the lower start precedes the value.
- **Fix:** [A list of allowed uses](../restricted-tables-in-rules.md) refuses every mask that reads a filtered table.
- **Not fixed in 0.5.0:** The check sees no values, and the ordinary mask "the last 8 digits with a grant, otherwise the last 4" has the same form.
  Accepting only one negative start would deny it, as `RuleMeaningTest.maskMustNotShowMoreBecauseOfAFilteredTable` forbids; an earlier version did, and a tester
  reported that. A check of each row's length at run time was not tried.
- **Cost:** None.
- **Test:** `RuleMeaningTest.maskWhoseStartCanPrecedeTheValueIsRefused`.
