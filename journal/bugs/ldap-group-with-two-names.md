# Only the first name of an LDAP group counted

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A rule for `contractors` skipped the members of `cn=contractors` if the entry also had an earlier `cn`.
- **Cause:** `getAttributeValue` returns the first value.
- **Fix:** Every value is a group.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `UserDirectoryTest.listsEveryNameOfAGroup`.
