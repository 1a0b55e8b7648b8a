# A damaged header hid replicas that the scrub had passed

- **Found by:** an independent tester of the scrub.
- **Symptom:** One bit of a header in a shared segment was flipped, and that object was repaired. After a restart of the node and the loss
  of the other one, the seven intact results behind the header gave `RESULT_LOST`.
- **Cause:** A start stopped reading a segment at its first damaged header, and the scrub checks only each replica's own header.
- **Fix:** A start searches for the next intact header. It verifies each object's index and blocks, as before. This also covers the headers
  of deleted objects and of stage output.
- **Cost:** None without damage. The format is unchanged.
- **Test:** `ReplicaDamageTest.restartRecoversTheReplicasBehindADamagedHeader`.
