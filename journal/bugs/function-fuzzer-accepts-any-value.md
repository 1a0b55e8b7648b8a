# The function fuzzer accepted any value where Trino differs

- **Found by:** a reader of the tests.
- **Symptom:** Any result passed in 11 patterns of calls, after an internal error of Trino, after its error on a NULL argument, and after its
  errors in decimal arithmetic and six functions.
- **Cause:** `KnownDifferences` named the cases, but had no expected result for them.
- **Fix:** `ExpectedResults` and `ExpectedCasts` compute one, from `BigDecimal` or from an equivalent call that Trino answers correctly.
  The manual lists the differences that it had omitted. No result of Bobbin was wrong.
- **Failed attempts:** None.
- **Cost:** Two cases still have no expected value: `date_add` beyond Trino's 71,000 years, and padding or repeating to over 10,000 elements.
- **Test:** `ScalarFuzzerTest`.
