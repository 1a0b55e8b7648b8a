# A gateway without the store permitted a canceled commit

- **Found by:** The developer of the commit lease.
- **Symptom:** A cancel was saved and acknowledged. A gateway that could not read the store then renewed the commit lease without delivering it.
- **Cause:** After 5 s without the store, any gateway renewed the lease with the cancels that it happened to know.
- **Fix:** Only a gateway that is registered in the store renews without it, for an hour after its last registration. A saved cancel is acknowledged only when it is delivered, or when every registered gateway has copied it to its data directory. Otherwise it gets status 503 and stays saved. An orderly stop ends the registration.
- **Failed attempts:** None. Never renewing without the store is simpler, but every outage of the store would stop all writes.
- **Cost:** Commits wait for the store after an outage of an hour, or if no gateway was running when it began. For an hour after a gateway dies for good, a cancel that reaches no leader gets 503. Each gateway writes the store and a local file once a minute.
- **Test:** `StoreFailureTest`. The test that showed the bug required a renewal while the cancel was unreadable. It now ends the outage after 8 s, and still requires the cancel before the first renewal.
