# A paused worker's attempt got no successor while its group was at its memory limit

- **Found by:** the soak run of the promise check.
- **Symptom:** Seven attempts of paused workers had successors only after up to 6.3 s instead of 2 s.
- **Cause:** The soak's spanning query may run one attempt. That of the silent worker counted against the limit until its connection timed
  out. The simulation shows the same delay.
- **Fix:** The successor of an attempt on a silent worker starts regardless of `maxMemory`. A task that waited for a speculative attempt
  becomes an interrupted one too.
- **Failed attempts:** None.
- **Cost:** If the worker returns, the group exceeds its limit by the duplicates until one attempt of each pair ends.
- **Test:** `SharingTest.attemptOnAPausedWorkerGetsASuccessorAtTheMemoryLimit`.
