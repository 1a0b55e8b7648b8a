# A new gateway did not reach an added cluster whose coordinators had moved

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** It polled the three removed addresses.
- **Cause:** Only each gateway's data directory had the present addresses.
- **Fix:** A gateway that reaches the cluster writes them to the stored definition. It keeps its connection if the definition changes to those
  addresses, or back to the first ones.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `MovedCoordinatorsTest`.
