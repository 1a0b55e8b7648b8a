# `attach_query` returned an ID as the result

- **Found by:** An independent tester of the clients and the gateway.
- **Symptom:** With the `_gateway` ID of a `submit_query`, the result was one row with the query's new ID.
- **Cause:** The attached client got the submitter's stored response.
- **Fix:** It polls the attach URL of the old ID, and then that of the new one.
- **Cost:** An attach by a queue ID polls two URLs.
- **Test:** `GatewayQueueTest.attachesToASubmissionByItsIdInTheQueue`.
