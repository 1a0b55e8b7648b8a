# An empty pattern in an access rule matched every name

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A template wrote `"user": ""` for an empty list, and a denied user read and deleted a table's rows. `null` did the same, and an
  empty or null `allow` allowed an impersonation.
- **Cause:** Jackson binds an empty text as a null `Pattern` or `Boolean`, which stood for an omitted property.
- **Fix:** Patterns are bound as strings, so an empty one matches no name. A null that would widen a rule makes the file invalid. Refusing the
  empty pattern too would keep the previous file, and with it the grant of the name that had left the list.
- **Failed attempts:** None.
- **Cost:** A generator must omit unset properties.
- **Test:** `AccessRulesTest.emptyPatternMatchesNoName` and `invalidFileIsRefusedAtStartUp`, `ImpersonationRulesTest`.
