# A page showed old data without a notice

- **Found by:** An independent tester of the web UI.
- **Symptom:** With the gateway paused, a query's page stayed at RUNNING, and Cancel had no visible effect.
- **Cause:** `fetch` had no timeout, and the page showed only errors.
- **Fix:** After 5 s without an answer the page gives the time of its data. Cancel shows that it is unconfirmed until the gateway answers. A request is abandoned after 60 s; a shorter timeout would break large reports on slow links.
- **Cost:** None.
- **Test:** `WebUiIT.reportsStaleDataAndAnUnconfirmedCancelWhileTheGatewayIsPaused`.
