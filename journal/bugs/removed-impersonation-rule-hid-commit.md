# A write got status 403 and committed after its impersonation rule was removed

- **Found by:** An independent tester of login and access rules.
- **Symptom:** The polls of the running write failed, so the client reported a failure.
- **Cause:** The tool's credentials were still valid, so the receipt in the URL was ignored, and the tool did not own the query.
- **Fix:** Valid credentials without access to the receipt's user count as revoked ones, which follow a write to its outcome.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `CompanyLoginTest.writeIsFollowedToItsOutcomeAfterItsImpersonationRuleIsRemoved`.
