# The checksums of lzop blocks were ignored

- **Found by:** An independent tester of damaged input.
- **Symptom:** One flipped bit in a Hive `.lzo` file gave a sum of 900,000 instead of 100,000. 17 of 41 damaged files gave wrong rows.
- **Cause:** `BlockStream` skipped each block's Adler-32 and CRC-32.
- **Fix:** It verifies them, of the stored and of the decompressed bytes. Hadoop's block format has none.
- **Failed attempts:** None.
- **Cost:** One checksum for each block; not timed.
- **Test:** `TextCodecTest.verifiesTheChecksumOfAnLzopBlock`.
