# A dropped column blocked a Hive Metastore table's other writers

- **Found by:** An independent tester of the Hive connector.
- **Symptom:** After Bobbin's `DROP COLUMN`, the metastore refused each commit of Spark and Trino.
- **Cause:** Bobbin did not update the metastore's copy of the columns, which the metastore compares by position with those that other writers send.
- **Fix:** A commit that changes names or types sends the new columns, so the metastore records or refuses the change.
- **Failed attempts:** None.
- **Cost:** With the metastore's default settings, most `DROP COLUMN`s fail, as in other engines.
- **Test:** `HiveInteroperabilityIT.commitsOnceDespiteAConflictALostResponseAndADelayedRequest`.
