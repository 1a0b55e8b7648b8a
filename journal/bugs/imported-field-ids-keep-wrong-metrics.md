# Imported files with field IDs kept their wrong metrics

- **Found by:** An independent tester of the fix for ORC files without row indexes, and a reading of that fix.
- **Symptom:** Filters still skipped a file that 0.4.0 had imported with wrong statistics, if the file had field IDs.
- **Cause:** `ImportedMetrics` recognized imports only by the absence of field IDs.
- **Fix:** It also verifies the files that have metrics but no column sizes, as Bobbin's imports do.
- **Cost:** Not timed. The first filter on a table with a name mapping reads all of its matching manifests once more.
- **Test:** `ImportedStatisticsTest.ignoresBoundsThatTheFooterDoesNotConfirm`.
