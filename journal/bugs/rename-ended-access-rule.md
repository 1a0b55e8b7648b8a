# Renaming a table or a column ended its rule

- **Found by:** A review of the limits in the manual.
- **Symptom:** After `ALTER TABLE ... RENAME`, a wider rule below applied to a filtered or denied table. A renamed `optional` column lost its
  mask.
- **Cause:** Rules match names.
- **Fix:** The rename is refused until the rule has the new name, unless no later rule could grant the renamed table without the same
  restriction.
- **Failed attempts:** The first version accepted any later rule with a restriction, so one `optional` column rule for all tables turned the
  check off. The second refused dbt's last step under a denial of `.*__dbt_tmp`, as a tester found. A rename may now remove such a prefix or suffix.
- **Cost:** A tool that swaps tables by renames, as dbt does, needs its temporary names in the rule. Renames by other engines are not seen.
- **Test:** `RuleMeaningTest.renameThatLiftsARuleIsRefused`, `renameThatLiftsNoRuleIsAllowed`, `tableThatAPatternDeniesCanBePublishedWithoutItsSuffix` and
  `laterRuleWithAnotherRestrictionDoesNotAllowARename`.
