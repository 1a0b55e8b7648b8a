# A Zstandard file with a trailing line break is refused

- **Found by:** A developer, while reviewing the check of truncated files.
- **Symptom:** `FILE_CORRUPT` for a file that 0.4.0 read completely.
- **Cause:** [The check](concatenated-deflate-loses-rows.md) refused every rest after the last frame.
- **Fix:** A rest of up to three bytes that ends in a line break is ignored, since no frame begins that way. The `zstd` command prints all rows and exits
  with 1, and the decompression library that Trino uses ignores the rest. The other concatenated codecs accept it too.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `TextCodecTest.ignoresALineBreakAfterTheLastPart`, and `failsForAFileThatEndsInsideAPart` for every truncation.
