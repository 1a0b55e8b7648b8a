# An expired token of OpenID Connect read results for 7 days

- **Found by:** A review of the limits in the manual.
- **Symptom:** The token of a disabled user still fetched the pages of a submitted statement.
- **Cause:** At a statement's URL, such a token counted as valid for as long as it identifies the client of a write.
- **Fix:** It counts as valid for `gateway.oauth2.expired-token-grace-period`, 15 minutes. Then it only follows a write to its outcome, and a
  read gets the challenge that renews the token.
- **Failed attempts:** None.
- **Cost:** A read with a fixed access token fails if it outlasts the token and the period.
- **Test:** `CompanyLoginTest.tokenAfterItsGracePeriodFollowsAWriteAndReadsNoRows` and `clientRenewsItsTokenAtAPageAfterTheGracePeriod`.
