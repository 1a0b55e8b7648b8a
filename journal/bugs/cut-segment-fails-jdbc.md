# A gateway's kill during a segment's download failed JDBC behind HAProxy

- **Found by:** A review of the manual's limits.
- **Symptom:** With `spooling_enabled`, the result set failed with "Error fetching results".
- **Cause:** HAProxy turned the short body into status 502, after which the driver repeats a poll, but no request for a segment.
- **Fix:** For a segment, HAProxy redirects to the same URL instead, which the driver follows.
- **Limit:** Without HAProxy, nothing can hide [a dead process's connection](gateway-kill-fails-jdbc-post.md).
- **Cost:** None.
- **Test:** `ProxyIT.jdbcSurvivesACutSegment`.
