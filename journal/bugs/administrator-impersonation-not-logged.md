# No log named an administrator who acted as another user

- **Found by:** An independent tester of login and access rules.
- **Symptom:** Only the other user appeared in the log, the history and the event.
- **Cause:** Administrators need no impersonation rule, and only the code for rules logged.
- **Fix:** `Authenticator.applySessionUser` logs both names.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CompanyLoginTest.logsTheAdministratorWhoActsAsAnotherUser`.
