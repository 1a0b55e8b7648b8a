# An LDAP login by e-mail address had no groups

- **Found by:** An independent tester of login and access rules.
- **Symptom:** With a `group-auth-pattern` that accepts `mail`, a member of a restricted group logged in with the address and got the wider rule
  below.
- **Cause:** The password check and the search for groups found the entry separately, and no entry meant no groups.
- **Fix:** The search for groups falls back to the login filter. A login is refused unless that search finds the entry that was bound.
- **Failed attempts:** None.
- **Cost:** One more bind and search for each login that is not cached.
- **Test:** `UserDirectoryTest.aliasHasTheGroupsOfItsEntry` and `refusesALoginWhoseEntryTheSearchForGroupsMisses`.
