# A restricting rule with a negated pattern was skipped

- **Found by:** An independent tester of login and access rules.
- **Symptom:** `(?!etl$).*` did not deny the user `ETL`, and `ext-[^A-Z]+` did not deny the group `ext-acme`. Denying impersonation rules had the
  same fault.
- **Cause:** The matching assumed that a pattern matches more names when it ignores case. With a negation it matches fewer.
- **Fix:** Both forms are tested. If they disagree, the rule limits access and grants none.
- **Failed attempts:** None.
- **Cost:** A grant with such a pattern needs `(?-i)`.
- **Test:** `AccessRulesTest.matchThatDependsOnLetterCaseLimitsAndGrantsNothing`, `ImpersonationRulesTest`.
