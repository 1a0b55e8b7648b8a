# Changing the coordinators online

All times are single runs on four cores of a busy machine. The rejected options were reasoned through, not built.

## Problem

A member was an index in `node.coordinators`. A new address needed a restart of every node, lost the quorum for a moment, and ended the
storage claim. The [vote gate](raft-log.md) assumed three fixed peers.

## Who the members are

| Option | Verdict |
|---|---|
| Keep three IDs, and log only their addresses | No five members. A replaced machine that returns has the ID of its successor |
| Name every member by its address | Ratis has the IDs in its log, so the documented offline change of an address would break |
| Initial members keep their index, added ones are named by address, and Ratis's joint consensus changes them | Chosen |

An emptied member cannot know its ID before a peer tells it, and Ratis needs the ID at its start. So `RaftLog` replaces its Ratis server
when the ID changes. A call for another ID is refused, since a machine must not count twice.

Other nodes store the list that the leader publishes. They do not fall back to their configuration: three removed coordinators that start
with empty disks form a new log with a higher ID, which would take over the workers. The price is that a node which misses the replacement
of all its coordinators needs a new configuration.

## The vote gate with other than three members

Among three, a leader that commits without the restarted member has heard from every possible candidate. Among five, the fifth member can
hold a vote that the restarted one has forgotten, and still be collecting others. Asking all four peers would make one dead member block
every restart. Instead, a candidate counts votes for two election timeouts, and a restarted member waits that long before it probes. This
assumes that monotonic clocks run at about the same rate. A cluster of three that never changed does not wait.

## What Ratis 3.2.1 lacks

These came from reading its source.

| Behavior | Consequence | Answer |
|---|---|---|
| It votes only if its own configuration has the candidate and itself | A member that missed a change blocks the election, although two of three run | `Votes` votes without Ratis, and fences earlier leaders |
| A leaving member never stands | If it has the longest log, nobody gets its vote | It gets only entries that a remaining follower has. A delay of half an election timeout [was not enough](bugs/leaving-member-has-longest-log.md) |
| A server outside its configuration closes itself | The process would exit | The server is replaced |
| A snapshot has no configuration, and `raft-meta.conf` no checksum | That file was deleted at each start | A checksummed copy |

Wrong guess: that a joining server could start with the current members as its group. Ratis requires itself in the group, or an empty one.

## The claim

The cluster's name hashed `node.coordinators`, so the list now carries the initial hash. The oldest token wins, so a spare coordinator
that had started before the cluster, or a removed one, could have ended the claim. A non-member's token is now ignored, and replaced by
one that always loses.

## Checks

The scheduler's simulator has no Ratis, so `RandomMembershipTest` runs real logs with seeded faults at configuration entries. Its threads
are not deterministic. 30 seeds of 4 changes passed.

With real processes and six Python clients, all three coordinators were replaced (one killed, one paused, one running), two were added, two
leaders were killed in turn, and those were removed. A command took 1.3 to 6.2 s. None of 598 statements failed or differed, the slowest
took 3.1 s, each of 80 inserts was applied once, and `purge_garbage` worked without a new claim.

## A list from another log stopped the cluster

Three new coordinators that listed only each other formed a log with a later ID. `replace-coordinator` refused one of them, and it was
emptied and restarted with the current members, as the refusal advises. The other two then pushed their list to it, and it pushed that log ID
to the members. A later ID always won, so the nodes stored the addresses from an outdated `node.coordinators`, and the cluster stopped.

A coordinator now takes another log ID only from the members to which it subscribes. A caller can supply one only to an empty coordinator,
and only with changed members, which is the one purpose of that direction. The same steps now replace the coordinator in 1.7 s.
