# A session property beyond ASCII broke the Java clients

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** After `SET SESSION idempotency_key = 'Zürich'`, `bobbin sql` crashed and a JDBC connection failed every statement.
- **Cause:** Trino's Java client accepts the value in a response, and refuses it in its own session.
- **Fix:** `bobbin sql` sends the properties itself. For the sources `trino-jdbc` and `trino-cli`, the `SET SESSION` is refused by name.
- **Cost:** The JDBC driver and the Trino CLI cannot set such a value.
- **Test:** `SqlSessionTest.sendsAPropertyBeyondAscii`, `UnattendedQueryIT.aKeyThatJdbcCannotSendIsRefusedAndTheConnectionStaysUsable`.
