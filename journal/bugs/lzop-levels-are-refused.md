# Files of `lzop -1` and `lzop -9` were reported as corrupt

- **Found by:** An independent tester of the connectors. 0.4.0 has the same check.
- **Symptom:** A Hive text table with such a file failed with `FILE_CORRUPT`.
- **Cause:** The library that read the header accepts only the default method, although all three write the same LZO1X format.
- **Fix:** `BlockStream.Lzop` reads and verifies the header itself. Files of 1.9 MB from lzop 1.04 at the levels 1, 3, 7 and 9 gave their original bytes.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `TextCodecTest.readsEachMethodOfLzopAndVerifiesItsHeader`.
