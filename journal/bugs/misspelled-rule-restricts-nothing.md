# A rule with a misspelled name restricts nothing (open)

- **Found by:** A review of the limits in the manual.
- **Symptom:** With `invoises` in a denial, a later rule grants `invoices`.
- **Cause:** Rules match names.
- **Fix:** None is possible from the rules and the catalogs. The file is the same as a correct one that denies a table which will be created later,
  and under which `invoices` must stay readable.
- **Failed attempts:** None was run. Requiring that each named table exists would deny a whole schema whenever a restricted table is dropped or
  replaced.
- **Cost:** None.
- **Test:** `RuleMeaningTest.misspelledDenialDoesNotOpenItsTable` is expected to fail.
