# A rewrite of the password file failed running statements

- **Found by:** An independent tester of the recorded history, on real clusters.
- **Symptom:** While a generator rewrote the file, polls got status 401, and an INSERT that had failed so committed.
- **Cause:** An empty file, or one that is cut after a line, is valid.
- **Fix:** `ReloadingFile` applies a text once two reads agree, and an empty one after 30 s. Ignoring an empty file for good would keep revoked passwords valid.
- **Cost:** A reload takes up to 1 s instead of 0.5 s. A writer that pauses longer between whole lines must still rename its file into place.
- **Test:** `ReloadingFileTest.appliesOnlyATextThatLasts`.
