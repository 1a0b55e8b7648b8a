# A replaced file of equal size and time kept its cached footer

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** `WHERE rate > 5` found none of 7, 8 and 9 after `tar -x`.
- **Cause:** The version of a local file was only its modification time.
- **Fix:** A listed version includes the status change time, so every cache on every node has a new key. Only the host that listed the file compares that time on reading, because other hosts may have copies.
- **Cost:** `chmod` or a new hard link during a query can fail it with `FILE_CHANGED`. Another host does not notice such a replacement within one query.
- **Test:** `LocalListingTest`.
