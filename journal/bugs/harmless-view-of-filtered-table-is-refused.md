# Harmless views of a filtered table were refused, and some harmful ones were not

- **Found by:** A review of the fix for [lists of exclusions](filtered-block-list-widened-view.md). No release refused these views. The developer
  found the leaks while writing the test.
- **Symptom:** A view of a denied and a filtered table was refused for `coalesce(lag(x), x)`, a filter above a top-N, `row_number() = 1` and
  `IF(f.id IS NULL, NULL, name)`. But `coalesce(max(f.alias), max(c.name))` and `IF(count(f.id) > 0, NULL, sum(c.salary))` showed the hidden value.
- **Cause:** `ExclusionFinder` knew how a value can change, but not from which column it comes, nor what a top-N is used for. It took every value
  that can change, such as any aggregate, for one of the filtered table.
- **Fix:** `ValueLineage` follows each symbol to its columns. A fallback may show the column of the value that it replaces, and an aggregate of an
  unrestricted column counts as a shown value. `RowUses` tells a top-N whose values decide about other rows from one whose rows are the view's.
- **Failed attempts:** The first version recognized a match only by a column of the filtered table. A tester of the planner hid aggregates by `count(*)`, a
  `FILTER` and a constant flag, and tested a latest status through a join. Now only a test of unrestricted values that no outer join pads is exempt.
  Allowing only the partition keys in conditions above a rank then refused the usual view of change data, which joins a dimension by a foreign key.
  Such a column may again equal a table's column, as a maximum may, but not one of `VALUES`. Accepting every condition among readable tables is wrong: `patients LEFT JOIN (diagnoses that are not
  sensitive)` shows a patient's diagnosis once the list of sensitive ones is filtered.
- **Cost:** A rank among rows of the denied table is still refused, since it can select a row that the view hides from its owner. The analysis walks
  the text four more times; not timed.
- **Test:** `RuleMeaningTest.viewThatExcludesNothingByAFilteredTableIsApplied` and `viewThatCanShowMoreBecauseOfAFilteredTableIsRefused`.
