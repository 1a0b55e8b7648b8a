# Filters lost ORC strings with a NUL character

- **Found by:** An independent tester of the file formats, on real clusters of 0.4.0.
- **Symptom:** Of three strings with U+0000 in a file of PyArrow, an equality found only the first.
- **Cause:** The C++ writer compares strings only up to a NUL, so both bounds were the first value.
- **Fix:** `OrcStatistics` ignores string bounds that contain a NUL. A bound without one is right, since the comparison is wrong only if both strings have a NUL after a common prefix.
- **Cost:** Such stripes are not skipped.
- **Test:** `OrcReaderTest.ignoresStringBoundsWithANulCharacter`.
