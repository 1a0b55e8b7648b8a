# A rename by another engine ended a table's rule

- **Found by:** A review of the limits in the manual.
- **Symptom:** After Spark or Trino renamed a denied or filtered table, a wider rule applied to it.
- **Cause:** Rules match names, and only [Bobbin's own renames](rename-ended-access-rule.md) were checked.
- **Fix:** The default location of an Iceberg table has the name under which it was created. A read is denied if a restricting rule lists that name,
  and precedes the rule of the present name.
- **Why the rest stays:** After such a rename, the catalog is the same as if the table had been created under its present name, and the restricted one
  dropped or not yet created. The rules must allow the read there, so they allow it here.
- **Failed attempts:** [Denying reads while a restricted name is missing](misspelled-rule-restricts-nothing.md). A pattern such as `tmp_.*` does not count, since tables are published by such renames.
- **Cost:** A table that was renamed on purpose needs an earlier rule once its first name is restricted. Other catalogs, views, custom locations and
  intermediate names keep no such evidence.
- **Test:** `RuleMeaningTest.ruleFollowsATableThatAnotherEngineRenames`. `ruleOfAnIntermediateNameFollowsARenamedTable` is expected to fail.
