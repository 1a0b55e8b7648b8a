# A stopping gateway let a canceled write commit

- **Found by:** An independent tester of the latest fixes. It was a regression of [the attempt to shorten a gateway's stop](restart-waits-for-held-requests.md), and is in no release.
- **Symptom:** A detached `INSERT` committed in 4 of 5 runs, although its cancel was held. The coordinators were paused for 12 s, and the gateway restarted meanwhile.
- **Cause:** The hold ended with status 503, 5 s after the stop began. The leader returned before the successor could deliver the stored cancel, and began the commit a second later.
- **Fix:** The attempt is undone, so a stopping gateway holds a cancel for the whole 24 s.
- **Failed attempts:** None.
- **Cost:** The restart delays new requests as before.
- **Test:** `GatewayStopTest.theHeldCancelOfAWriteReachesALeaderThatReturnsDuringTheStop`.
