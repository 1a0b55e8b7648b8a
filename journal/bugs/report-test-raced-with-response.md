# A test of the history raced with the response to its request

- **Found by:** A developer who repeated the gateway's tests with random delays of up to 250 ms in the store and the scripted coordinators.
- **Symptom:** `GatewayHistoryTest.keepsTheReportOfAQueryThatEndsDuringAnOutageOfTheStore` found the truncated text in one of six runs.
- **Cause:** The test truncated the text and ended the outage when the leader had the request for the report. If the store recovered before the gateway had the response, the gateway asked again.
- **Fix:** The test also waits for the request for a later query's report, which the same thread sends. Its assertions are unchanged.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** The same one. With a response that takes 2 s, the old version fails and the new one passes. The new one fails if the gateway does not fetch reports in advance, or does not use them.
