# Later codes such as 250.00 were read as integers

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `250`, `250.0` and `250.00` counted as one value.
- **Cause:** An inferred `bigint` parsed any number without a remainder.
- **Fix:** It accepts only integers and the `.0` of pandas. Inferred numbers and booleans refuse JSON strings, and timestamps refuse dates. The test for two spellings of a value now includes integers.
- **Cost:** Files with such later values need a declaration.
- **Test:** `TextMisreadTest`.
