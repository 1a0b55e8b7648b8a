# A catalog that hung delayed the drops and expiries of the others

- **Found by:** A tester of the fixes in the Iceberg catalogs. Release 0.2.0 did not have the bug.
- **Symptom:** Each such statement took up to a minute, and DROP SCHEMA CASCADE in a REST catalog that long for each table.
- **Cause:** The deletion guard listed the peers within the commit call, with their ordinary timeouts.
- **Fix:** Within a commit call, a peer has 4 s for one small request and 20 s for its listing, and one failure holds for the whole call.
  The clean-up, on which no client waits, has no such limit and deletes the files later.
- **Failed attempts:** None.
- **Cost:** One more request to each peer. With a slower peer, an expiry has a warning and its files are deleted after the statement.
- **Test:** `HungPeerCatalogTest`.
