# A concatenated .deflate file was read only to the end of its first stream

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** 1,000 of 3,000 rows were returned. The new test showed the same for `.lzo`, and no error for some truncations of `.zst`, `.snappy`, `.lz4` and `.lzo_deflate`.
- **Cause:** Nothing compared the decoder's end with the file's.
- **Fix:** `CompressedMembers` reads all members of gzip, zlib and lzop files, and fails on any other rest. `BlockStream` fails inside a block, and `TextCodec` makes the Zstandard library see a rest of up to 3 bytes.
- **Cost:** Not timed. A file in Hadoop's block format that is cut exactly between two blocks cannot be recognized.
- **Test:** `TextCodecTest`, which tries every truncation for every codec.
