# Opening a login link gave the token to whoever had sent it

- **Found by:** A review of the limits in the manual.
- **Symptom:** With a session at the provider, one click on a link of somebody else's client logged that client in as the user.
- **Cause:** The callback stored the token for the polling client at once.
- **Fix:** The callback returns a form that names the user, and only its "Allow" stores the token. The form is tied to the browser's cookie, and
  no other site can frame or submit it.
- **Failed attempts:** None.
- **Cost:** One more click for each login of a client. A user who allows a foreign link still gives the token away.
- **Test:** `CompanyLoginTest.clientGetsNoTokenUnlessTheUserConfirms`.
