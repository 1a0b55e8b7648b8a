# RENAME COLUMN selected an unrelated column of an imported file

- **Found by:** A tester of the fixes in the Iceberg catalogs.
- **Symptom:** If an imported file had a column that the table lacked, renaming a column to that name gave that column's values, or made the
  table unreadable. Renaming back did not help.
- **Cause:** The fix of alter-leaves-name-mapping added the new name to the mapping, where it also applied to earlier files.
- **Fix:** The change records the table's last sequence number with each name that it adds, and a file up to that number is read without the
  name. Preferring the oldest name was rejected, because it misses a file that has only the new one. Format version 1 has no sequence
  numbers, so it needed [another fix](rename-over-imported-column-in-version-1.md).
- **Cost:** One table property for each such name, and a sequence number in each split. Other engines ignore the property.
- **Test:** `SchemaHistoryTest`.
