# Two refused events blocked all others

- **Found by:** An independent tester of the gateway.
- **Symptom:** With an endpoint that refused two large events, no later event arrived.
- **Cause:** Releasing a batch erased the time of each event's last failure, so the two took turns at the front.
- **Fix:** An event that was not attempted keeps that time.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `UsageStoreTest.severalRefusedEventsBlockNoOther`.
