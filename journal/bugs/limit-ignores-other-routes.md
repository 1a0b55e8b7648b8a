# A user limit and the queue's order did not hold across routing groups, or for `resume_query`

- **Found by:** A reader of the gateway's queue, as a lead. It was reproduced with in-process gateways and scripted clusters.
- **Symptom:** With two gateways, a user with a limit of 1 had two queries if they were for different routing groups, or if one was a `resume_query`. A statement
  for another group, a resume or a statement of a transaction also took a free slot before an older one that waited for it.
- **Cause:** The queue ordered statements only within one routing group and required cluster, although a user limit spans all of them. The check after a claim relied on that
  order, and ignored the claims of other gateways. A registration over the limit was kept for every statement with a required cluster, which only a transaction needs.
- **Fix:** A deferral has a scope, and one for a user limit holds for all of that user's later statements. A new statement queues behind such a one. A resume or a statement of a
  transaction belongs to its cluster's group, and queues behind that group's statements if the cluster has a limit. The check after a claim counts the other gateways' claims, and a
  gateway releases a claim if the statement keeps waiting. Only a transaction's registration is never withdrawn.
- **Failed attempts:** Rejected in design: queueing behind every waiting statement of the user. With a full queue, an outage of one group would then refuse statements for the others.
- **Limit:** A statement needs a slot of its user and one of its group at the same moment, so the user's statements for other groups can
  [keep it waiting](user-and-cluster-limits-starve-statement.md) until `gateway.queue.timeout`. By the code, that was so before.
- **Cost:** Only for a user with a limit and a shared store: one more read for a dispatch from the queue. With a shared store, a dispatch that fails costs one more write. The claim of a gateway that
  stops keeps one of the user's slots for 10 s in all groups. Not timed.
- **Test:** `LimitAcrossRoutesTest`. The cases for the limit and the order failed before the fix. `aStatementThatWaitsForItsGroupDelaysNoOtherRoute` passed before too.
