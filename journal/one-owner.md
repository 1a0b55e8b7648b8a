# A query has one owner

## Problem

Release 0.3.0 let the gateways' store start a detached statement and acknowledge a cancel, while a cluster's log decided everything else.
Each fix for a disagreement between the two added state: commit leases, a registration for each gateway, three files in its data directory,
saved polls, the store's identity, and a list of resolved queries that was copied to every log. Eleven tests were still expected to fail, most with a
proof that no fix exists. For example, a leader that hears no gateway cannot tell a dead one from one that has acknowledged a cancel, so every commit had
to [wait for a gateway](bugs/commit-waits-for-gateway.md). Every proof assumed that a gateway may acknowledge by itself.

## Decision

- Only the submitter's poll starts a statement. A restored store can register one again, but nobody polls that registration.
- A cancel is held until a log has it, and otherwise gets 503. The table of undelivered cancels stays, but no promise depends on it.
- A cancel that is too late for a write gets 409, so 204 always means that the write has no effect.
- No poll is stored. After an outage or its own start, a gateway has the leader restart all client timeouts. That errs toward keeping a query.

## Options

| Question | Rejected | Why |
|---|---|---|
| A detached statement at a user limit or during a drain | Hold the POST | The Python client gives up after 75 s, and a wait can take an hour |
| | Keep it only in a gateway's heap | A poll through another gateway, or after a restart, would fail |
| | Log it in a cluster at once, and let a gateway release it | A gateway would start statements again, and a drained cluster cannot take it |
| A cancel by a queue ID without the store | Only status 503 | The statement could commit through another gateway. So the log keeps the tombstones of cancels, and `apply` now enforces them. Those of dispatched statements are gone, because a cluster registers one query for a queue ID |
| A held cancel races the new leader's commit | Commit an ordinary write only after a poll in the new term | That is a wait for a gateway again. A fixed delay of one second has no such dependency |
| A revoked password at a restarted gateway | Accept the URL alone, or cancel before the 401 | Anybody who sees the URL could read the row count or stop the write |
| | A digest of the credentials in the log | It misses a token that was refreshed during the statement. A receipt in `nextUri` is renewed by each poll |
| Order of waiting statements in an outage of the store | Hold every statement of a user with a limit | With a limit for all users, an outage of the store would stop the service. No acknowledged statement waits in the store any more, so none of those can be overtaken |

None of the rejected options was built.

## Results

- The main sources lost 1,814 lines and gained 1,147.
- In the simulator, a cancel that arrives 750 ms after an election loses to the commit without the delay of one second, and wins with it. With
  real processes and 9 s without a quorum, the held cancel won in 3 of 3 runs.
- The cost: a statement under `detached = true` whose client leaves while it waits in a gateway ran in 0.3.0, and is now abandoned.

## Wrong guesses

- The lease could not be deleted whole. Gateways are upgraded before clusters, and a cluster of release 0.3.0 commits nothing without it.
  `LegacyCommitLease` renews it unconditionally.
- A state other than `QUEUED` seemed to prove the start. Planning begins before the first poll, and a held poll reported `RUNNING` for any query.
- Dropping tables changed the checksum of an embedded store, so an intact store of version 6 would have counted as damaged.

## Moving a query to another cluster

A cluster keeps the keys under which a gateway registered a statement until the query expires, returns the same query for the same keys, and
cancels by them. A later move of a read can register it in a second cluster under such keys, and again let the client's poll start it.

## What a second reading found

Each of these confirmed or lost a cancel whose write could still commit.

| Fault | Cause | Fix |
|---|---|---|
| A restore with two clusters | The statement was registered in the other cluster. With real processes, `kill_query` stopped only that registration, the write committed, and `attach_query` reported `ABANDONED_QUERY` for another committed write | `OwnerLookup` first asks the logs, and a cancel by ID reaches every cluster |
| A restore while the owner has no leader | The tombstone's missing reply was ignored | Status 503 |
| A cluster is added after a cancel during an outage of the store | Its log lacked the tombstone | A tombstone also makes a cluster the owner |
| The gateway dies while a paused leader has the cancel | The cancel was stored only after the first attempt of 5 s. With JDBC, the write committed | It is stored after 250 ms |
| Several unconfirmed cancels | They were delivered one at a time, and a new leader waits only a second | 64 at a time for each cluster |
| `COMMIT_OUTCOME_UNKNOWN` | Any failure counted as a successful cancel | Status 409 |

Requiring every cluster's answer for every cancel in the queue was rejected, since a missing leader is a common reason to wait there. Only a
statement that is older than the gateway or the store's last outage needs it. That criterion alone was a wrong guess: PostgreSQL was restored
within the pool's connection timeout, so no request failed. A statement that reappears in the queue now counts too. The lookup skips a cluster without a leader, which would
otherwise block the queue of the others.

Restarting all client timeouts also had no bound: gateways that restarted every few minutes kept an abandoned query forever.
