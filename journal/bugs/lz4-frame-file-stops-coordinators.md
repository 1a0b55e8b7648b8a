# A text file in the LZ4 frame format made the coordinators exit

- **Found by:** An independent tester of the Hive connector, on real clusters of 0.4.0, by comparison with Trino 483.
- **Symptom:** A query on 8 files of 4 kB ended two coordinators with `OutOfMemoryError`.
- **Cause:** The library's Hadoop streams took bytes 4 to 7 for a chunk length, and allocated 1.6 GB for each file.
- **Fix:** `BlockStream` reads the block formats of Hadoop and lzop, and refuses a chunk of over 16 MiB with `FILE_CORRUPT`. The frame formats of LZ4 and Snappy all have an invalid length there.
- **Cost:** Not timed. A Snappy file with a larger chunk, 64 times the default of Hadoop, is no longer read.
- **Test:** `TextCodecTest.corruptBytesGiveTextOrANamedErrorWithoutALargeAllocation`.
