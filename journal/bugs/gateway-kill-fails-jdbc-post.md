# Without HAProxy, a killed gateway fails the JDBC submissions that it had accepted (open)

- **Found by:** The promise check, once stock clients ran in its gateway kills.
- **Symptom:** "Connection reset" before the query had an ID.
- **Cause:** The driver does not repeat a POST, and the connection dies with the process.
- **Fix:** None is possible inside the gateway. The shipped HAProxy configuration repeats the request.
- **Cost:** None.
- **Test:** `CheckPromisesIT` allows this error only without HAProxy.
