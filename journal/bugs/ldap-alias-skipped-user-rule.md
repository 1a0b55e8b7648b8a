# An LDAP login by an alias skipped the rules for the user's name

- **Found by:** An independent tester of the changed login.
- **Symptom:** Logged in by e-mail address, a user missed their `user` rule and their groups in the group file.
- **Cause:** The session's user was the name as typed, and an entry could have several.
- **Fix:** An entry that the login filter finds logs in by one name. The gateway's log gives that name when it refuses another.
- **Failed attempts:** None.
- **Cost:** Users who logged in by a second attribute must use the first.
- **Test:** `UserDirectoryTest.entryLogsInByOneName`.
