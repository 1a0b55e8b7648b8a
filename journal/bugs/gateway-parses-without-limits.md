# A comment made the gateway parse a large statement

- **Found by:** An independent tester of the gateway.
- **Symptom:** A statement of 2 MB with `-- kill_query` stopped the gateway.
- **Cause:** Any statement with a procedure's name was parsed without limits.
- **Fix:** The lexer decides first. Only a `CALL` or `EXECUTE` of up to 200 tokens is parsed, and the prediction cache is bounded.
- **Failed attempts:** None.
- **Cost:** A longer call goes to a cluster like any other statement.
- **Test:** `GatewayMemoryTest.queryThatMentionsAProcedureIsNotParsed`.
