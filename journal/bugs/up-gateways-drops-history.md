# `up` with another number of gateways started with an empty store

- **Found by:** An independent tester.
- **Symptom:** After `up`, `down` and `up --gateways 2`, the history, rules and limits were gone.
- **Cause:** One gateway keeps the store in its data directory, and several share `supervisor/store`.
- **Fix:** `up` moves the store to the directory that it will use, after converting an H2 store. Always using `supervisor/store` was rejected, because a single gateway could no longer repair its store while it runs. If an earlier release has left a store in both, neither is changed.
- **Cost:** The supervisor opens the store once before the gateways start; not timed.
- **Test:** `LocalDeploymentStateIT.keepsTheStoreWhenTheGatewayCountChanges`.
