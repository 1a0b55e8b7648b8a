# The replay of a large Delta log took minutes

- **Found by:** A developer, while trying to fill a coordinator's heap with removed files.
- **Symptom:** A commit that removes 4,000,000 files gave no result in 100 s, and had by then not read the 900,000 that exceed the limit of 1 GB.
- **Cause:** Kernel requests a field's vector again for each row, and `ObjectVector` copied the field of the whole batch each time.
- **Fix:** The vector of a field is a view. The same table now fails at the [limit of the heap](delta-log-restarts-coordinator.md) after 23 s, without a restart,
  and one with 300,000 removed files is read in 4.8 s (one run each, on 4 cores of a shared machine).
- **Failed attempts:** None.
- **Cost:** A batch keeps its parsed actions until Kernel releases it.
- **Test:** `ObjectVectorTest`.
