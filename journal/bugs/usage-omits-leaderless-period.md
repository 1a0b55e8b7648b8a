# The usage page did not show an outage of the coordinators

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** After two minutes without a majority, that period had no unhealthy node.
- **Cause:** Only a leader's reports were sampled.
- **Fix:** A cluster that has had no leader for 10 s is sampled with the state `NO LEADER`, unless another gateway reaches it.
- **Cost:** None.
- **Test:** `WebUiIT.usagePageShowsAPeriodWithoutALeader`.
