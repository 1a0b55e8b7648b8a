# A node misses the replacement of all its coordinators (open)

- **Found by:** The developers.
- **Symptom:** A node that is down while all coordinators that it knows are replaced and stopped does not find the new ones.
- **Cause:** Every address in its configuration and in its stored list is dead.
- **Why no fix was built:** No attempt was made. A worker opens every connection itself and need not listen on any port, so no coordinator can reach it. It has
  no other source of addresses. A spool node does listen, and a leader could send it the list, but a spool node that has been down for three
  replacements has had its objects repaired, and the operator must update the workers' `node.coordinators` in any case. Host names that
  follow the coordinators, as in the Helm chart, avoid the case.
- **Test:** `MembershipTest.nodeFindsTheMembersAfterAllThatItKnowsHaveStopped` is an expected failure.
