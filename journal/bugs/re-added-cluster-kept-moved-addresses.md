# A cluster that was added again had the addresses of the removed one

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A new cluster with the ID and first addresses of a removed one had no leader.
- **Cause:** The gateway kept its file of the removed cluster's last addresses.
- **Fix:** Removing a cluster deletes that file.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `MovedCoordinatorsTest.aClusterThatIsAddedAgainHasTheGivenCoordinators`.
