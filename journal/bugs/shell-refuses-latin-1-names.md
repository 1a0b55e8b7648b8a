# The shell failed for a user, catalog or schema with an accent

- **Found by:** A user of the command line.
- **Symptom:** `bin/bobbin sql --user José` failed with "Unexpected char 0xe9", as did `admin`, `--catalog` and `--schema`.
- **Cause:** OkHttp refuses a header value beyond ASCII, and can otherwise write only UTF-8, which the server reads as Latin-1.
- **Fix:** The command line sends these three headers as UTF-8. The gateway decodes a value that is the UTF-8 form of Latin-1 text, so the name equals the one that Python sends. Other names get an error that says why.
- **Cost:** A client that already sent UTF-8 had a garbled name such as `JosÃ©`, and now has the right one.
- **Test:** `SqlSessionTest.sendsNamesBeyondAscii`, `ClientProtocolTest.shellRunsAStatementWithNamesBeyondAscii`.
