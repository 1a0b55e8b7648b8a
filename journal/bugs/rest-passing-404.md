# A load balancer's 404 counted as a missing table

- **Found by:** an independent tester of table writes, by reading.
- **Symptom:** While a proxy in front of a REST catalog answered 404, a table was missing and a schema was empty. That could confirm a drop,
  reject a write or hide another table from a deletion.
- **Cause:** The library takes every 404 for a missing table, view or namespace.
- **Fix:** `NotFoundFilter` accepts a 404 only with the protocol's error in its body. Any other is an outage, and is retried.
- **Cost:** A server that omits the error's `type`, which the protocol requires, cannot report a missing table.
- **Test:** `RestOutcomeTest.waitsForTheEndOfStatus404FromALoadBalancer`.
