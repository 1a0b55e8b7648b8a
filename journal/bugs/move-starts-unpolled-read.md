# A move started a read that its client had never polled

- **Found by:** An independent tester, from the code.
- **Symptom:** A detached read whose client had left before its start ran in the next cluster, and its result stayed for 24 hours.
- **Cause:** The gateways start every moved read, since a detached one may have no client.
- **Fix:** They do not if the last listing shows it as unpolled for over 5 s, and the gateway has relayed no poll of it. Its client can still start it.
- **Limit:** A younger registration, or one that a restarted gateway has never listed, is still started. It may have started in the last second, and losing an acknowledged query is worse than running a read.
- **Cost:** None.
- **Test:** `LostClusterTest.aMoveDoesNotStartAReadThatItsClientNeverPolled`.
