# A claim under a clock that was ahead blocked the queue and the events

- **Found by:** An independent tester of the core. The events' case was found in the code.
- **Symptom:** After a brief jump of 300 s and a gateway's restart, the statements of two users waited for 5 minutes. An event that was claimed or had failed during a jump waited as long as the jump.
- **Cause:** Both claims expire at a time of the claiming gateway's wall clock.
- **Fix:** A gateway takes over a statement's claim that has refused it for 30 s of its monotonic clock. It disregards an event's claim that ends over two minutes ahead. Two dispatches of a statement were already safe, and events are sent at least once.
- **Cost:** Gateways whose clocks differ by over a minute can send more events twice.
- **Test:** `QueueStoreTest`, `UsageStoreTest.anEventThatFailedUnderAClockThatWasAheadIsSentAfterItsCorrection`.
