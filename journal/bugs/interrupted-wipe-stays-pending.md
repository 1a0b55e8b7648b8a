# An interrupted wipe applied to a later restart

- **Found by:** an independent tester of the command line.
- **Symptom:** After Ctrl-C of `restart --wipe`, a plain `restart` emptied the node's data directory.
- **Cause:** The request was a file that nothing removed. It was also deleted before the data, so an interruption could leave half a
  directory.
- **Fix:** The request names its process, and holds only while that runs. A second file marks a deletion that has begun, which the next
  start completes.
- **Cost:** None.
- **Test:** `LocalNodeTest`.
