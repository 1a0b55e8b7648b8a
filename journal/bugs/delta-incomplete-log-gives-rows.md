# An incomplete Delta log gave rows instead of an error

- **Found by:** An independent tester of the Delta Lake connector, on real clusters of 0.4.0.
- **Symptom:** A table of 9 rows had 6 after the files of its latest version were lost, and 8 after its latest commit lost a line.
- **Cause:** Nothing compared the log with `_last_checkpoint` or with the version's `.crc` file.
- **Fix:** `LogVerifier` fails if `_last_checkpoint` names a version after the listing's last, unless the next commit has appeared meanwhile. It also compares the number and size of the replayed files with the `.crc` file. `numOfAddFiles` in `_last_checkpoint` is not used: it is optional, and describes only the checkpoint's own version.
- **Cost:** Up to two more reads for each new listing. A log without those files cannot be verified.
- **Test:** `DeltaCatalogTest`.
