# A length or a factor from a filtered table lifted a mask

- **Found by:** An independent tester of the clients and connectors.
- **Symptom:** The mask `salary * (1 - (SELECT count(*) FROM opt_outs ...))` showed the salary to a user whose filter hides the row of `opt_outs`. So did
  `substr(card, 1, coalesce(shown_length, 16))` in a view of a denied table.
- **Cause:** `ExclusionFinder` checked only conditions, `CASE` and `coalesce`, and no other call with an argument that changes for the user.
- **Fix:** A mask is denied if a call combines a hidden value with a lookup that changes for the user, instead of becoming null. So it is if a minimum or a first row
  chooses among forms of a hidden value. A concatenation, a row, `array_intersect` and a length of `substr` that can only decrease are exempt.
- **First version:** A tester of access rules lifted masks with `IF(id IN (...), 4, 16)`, whose test of `id` counted as the hidden value, and with `min` inside
  the sub-query. That version also denied `IF(EXISTS (...), 16, 4)`, `concat_ws` and `format`, which 0.4.0 applied correctly. A tester of the second version
  found a longer `CASE` and a start position denied, and a hidden boolean shown; both are fixed. That fix exempted a minimum over a joined lookup table,
  as the next tester found, so only a plain copy of the hidden column is exempt now.
- **Failed attempt:** The same check for views denied the first case of the test below. It also denied 3 of the 18 harmless views of
  `viewThatExcludesNothingByAFilteredTableIsApplied`, such as `sum(x) / count(*)` over a join. `price * coalesce(discount, 1)` and
  `salary * coalesce(factor, 1)` have one form, and only their author knows that the second hides a value. A view has no `mask_environment` as a remedy.
- **Closed later** by [a list of allowed uses](../restricted-tables-in-rules.md): such a view, one that overrides a value by `max_by`, a lower bound on a sum of signed values, and a mask's sum, maximum or boolean call.
- **Cost:** Another harmless mask of this form, such as a factor that grows with the user's grants or the best grant by `max_by`, needs a `mask_environment`.
- **Test:** `RuleMeaningTest.maskMustNotShowMoreBecauseOfAFilteredTable`.
