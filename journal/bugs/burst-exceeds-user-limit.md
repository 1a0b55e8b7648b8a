# A burst over two gateways exceeded a user limit

- **Found by:** A review of the gateway's queue.
- **Symptom:** With a limit of 2 and eight statements at once, four ran, in 15 of 15 rounds on real processes. They ran to their end.
- **Cause:** A gateway learned of another's registrations only from the cluster's next listing. This was first left open, because an exact count would stop statements in an
  outage of the store. That is no reason to be inexact while the store is up.
- **Fix:** After it registers a limited user's statement, a gateway adds it to the queue's table as one that has left the queue, and then reads the others' recent rows and
  claims. Over the limit, it withdraws the registration and queues the statement. A dispatch from the queue reads those rows after its claim. Each side writes before it reads,
  so one sees the other. In the same run, two ran in each round.
- **Failed attempts:** Rejected without a run: a check in the leader, which knows only one cluster; and sending every such statement through the queue, which changes each query's ID
  and waits for a paused gateway's claim. A first design had no check after the claim, so another gateway could dispatch the burst's queued statement before the others were recorded.
- **Cost:** Only for a user with a limit and a shared store: one write and two reads for each statement, and up to 3 s if that write stalls. A statement that has just ended through the other
  gateway counts until a listing, which is now requested at once. For 100 sequential `SELECT 1` at a limit of 2, the median rose from 36 and 45 ms to 49 and 57 ms, and the mean from 34 and 45 ms to 93 and 87 ms.
- **Limit:** A statement of a transaction is counted but never withdrawn, since its cancel would abort the transaction.
- **Test:** `StoreFailureTest.aBurstOverTwoGatewaysKeepsAUserLimit`. It used to freeze the listing, which then denied a registration that no real leader omits. Listings now fail instead.
