# The Python client's probe counted toward the user's limit for two minutes

- **Found by:** An independent tester of the gateway's fixes.
- **Symptom:** With a limit of 1, the first statement with parameters waited for two minutes.
- **Cause:** The client reads the row of `EXECUTE IMMEDIATE 'SELECT 1'` and never requests the last response, until which a query was live.
- **Fix:** A query stops being live when its last row is sent. A drain still waits for the last response.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `UnattendedQueryIT.aQueryIsNotLiveAfterItsLastRow`.
