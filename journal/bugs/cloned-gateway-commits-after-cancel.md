# A cloned gateway permitted a commit after its acknowledged cancel

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** Two gateways had data directories from one image. One was cut off from the cluster and the other from the store. A cancel got status 204, and the INSERT committed.
- **Cause:** Both used the [registration](lease-renewed-without-cancellations.md) whose ID was in the image, so the first one's copy of the cancel counted for both.
- **Fix:** A gateway reuses that ID only if it has the recorded `node.id` and `node.host`, and the registration has neither expired nor been deleted by an orderly stop.
- **Failed attempts:** None. A new ID at each start was rejected, because each kill would leave a registration that turns cancels without a leader into status 503 for an hour.
- **Cost:** That happens if a killed gateway restarts with another `node.id` or `node.host`.
- **Test:** `StoreFailureTest.aCloneOfAGatewayHasItsOwnRegistration`.
