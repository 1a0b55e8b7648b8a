# A restart of a catalog's PostgreSQL failed statements at once

**Found by** an independent tester of the coordinator, with a recorded history.

**Symptom.** Two crashes of 7 s failed 54 statements that should have waited for `outage-timeout`.

**Cause.** The [fix of the SQLite catalog's transactions](sqlite-full-disk-loses-writes.md) made a closed connection raise an exception
without a SQLSTATE, which did not count as an outage.

**Fix.** It has the state 08003.

**Cost.** None.

**Test.** `CatalogFaultsIT.aStatementWaitsForADatabaseThatRestarts`.
