# A script with CR line ends ran nothing

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** After a `--` comment, `bobbin sql` ran no statement and exited with 0.
- **Cause:** The splitter ended a comment only at LF, and the lexer also at CR.
- **Fix:** It ends at either.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `StatementSplitterTest.aCarriageReturnEndsAComment`.
