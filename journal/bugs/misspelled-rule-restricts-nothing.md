# A rule with a misspelled name restricts nothing

- **Found by:** A review of the limits in the manual.
- **Symptom:** With `invoises` in a denial, a later rule grants `invoices`.
- **Cause:** Rules match names.
- **Fix:** None is possible from the rules and the catalogs. The file is the same as a correct one that denies a table which will be created later,
  and under which `invoices` must stay readable. So `bobbin check-rules` lists the rules that match nothing, and shows each table's rule for a user.
- **Failed attempts:** A read was denied while an earlier restricting rule of its user listed a table that the catalog lacks. That denied `invoices`, and would
  also notice a rename by another engine. But it failed 156 of the other 294 tests of rules and materialized views, nearly all because one rule names a table that
  does not exist, as the manual allows. Dropping or replacing one restricted table would deny every other. A misspelled user or group has no list to
  be checked against.
- **Cost:** None.
- **Test:** `CheckRulesCommandTest`.
