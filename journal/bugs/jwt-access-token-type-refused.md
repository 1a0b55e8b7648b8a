# OAuth access tokens were refused

- **Found by:** An independent tester of security.
- **Symptom:** A valid JWT with `"typ": "at+jwt"` got status 401.
- **Cause:** The library's default allows only `JWT` or no type.
- **Fix:** The types of RFC 9068 are accepted too.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `GatewaySecurityTest.acceptsTheTypeOfAnAccessToken`.
