# A cluster removed from `gateway.clusters` still got statements

- **Found by:** An independent tester.
- **Symptom:** A cluster that had once been drained stayed ACTIVE after its removal from the key and a restart.
- **Cause:** Any change through the API stored the whole definition, which then looked like a cluster that the API had added.
- **Fix:** A configured cluster is stored without addresses, and such a row counts only while the key names it. A gateway removes the addresses from older rows of its configured clusters. A cluster that was removed from the key before the upgrade cannot be told from an added one, and needs `admin remove-cluster`.
- **Cost:** A stored definition may have an empty list of coordinators, within store version 6.
- **Test:** `GatewayConsistencyTest.removesAClusterThatLeavesTheConfiguration`.
