# The user's time zone moved the version that a view of a denied table reads

- **Found by:** An independent tester of the changed access rules.
- **Symptom:** A view with `FOR TIMESTAMP AS OF` and no zone showed a later row to a user in a western zone.
- **Cause:** The version is evaluated during the analysis, so the check of the analyzed view did not see it.
- **Fix:** Its expression is checked like a condition.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `RuleMeaningTest.versionOfAViewsTableNeedsTheConfiguredZone`.
