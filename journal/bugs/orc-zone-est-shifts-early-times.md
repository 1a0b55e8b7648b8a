# Early ORC timestamps in the writer zone EST are 19 minutes early

- **Found by:** An independent tester of the file formats.
- **Symptom:** `1900-06-01 12:00:00`, which Spark wrote on Java 17, was read as `11:40:24`.
- **Cause:** Java 24 made `EST`, `MST` and `HST` aliases of regions. Earlier versions have fixed offsets.
- **Fix:** These three names have the fixed offsets. The file does not name its JVM, so a time from before 1968 that Java 24 or later wrote under such a
  name can shift instead.
- **Failed attempts:** None. The same tester's hour in Africa/Casablanca in 2040 is no bug of the reader: the writer had the time zone database 2026f, and
  the reader's JVM 2026a, with another offset. Nor is the Julian default for files without a calendar, which is the ORC library's.
- **Cost:** None.
- **Test:** `OrcReaderTest.readsTimestampsOfTheWriterZoneEst`.
