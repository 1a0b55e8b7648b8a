# The usage page listed every node as unhealthy after a failover

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** After 4 of 7 kills of the leader, every worker was listed as dead and every spool node as suspected.
- **Cause:** A new leader reports those states until a node has reconnected, and the sampler took them.
- **Fix:** It skips workers and spool nodes for 10 s after it sees another term.
- **Cost:** A real fault of such a node that begins and ends within those 10 s is not listed.
- **Test:** `WebUiIT.usagePageListsOnlyTheLostCoordinatorAfterAFailover`.
