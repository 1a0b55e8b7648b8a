# The kill of a gateway without HAProxy fails a JDBC submission

**Still open.**

- **Found by:** A developer of the promise check.
- **Symptom:** A JDBC statement whose POST the killed gateway had accepted fails with "Connection reset". It has no effect, since a query starts with its first poll.
- **Cause:** The driver does not repeat a POST whose new connection breaks, even if a successor already listens.
- **Fix:** None within a gateway: the kernel closes the connections of a dead process. Only another process that reads and repeats the request can hide that, which is what `deploy/haproxy.cfg` does.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `KnownSubmissionIssuesTest`, an expected failure.
  So is `TruncatedResponseIT.pythonClientSurvivesThreeKillsDuringOneRequestWithoutHaproxy`. They replace an intermittent expected failure of
  `CheckGatewayPromisesIT`, which could neither fail nor show a fix.
