# A materialized view skipped the rules of a renamed source

- **Found by:** An independent tester of access rules.
- **Symptom:** After a restricted table was renamed and its name reused, a restricted user got all stored rows without masks.
- **Cause:** The check asked only whether some relation had the name of the source.
- **Fix:** A refresh records the UUID of each Iceberg source. A user who cannot change the source gets the stored rows only while its name has that
  UUID.
- **Failed attempts:** None.
- **Cost:** A refresh of 0.4.0 has no UUIDs, so such users run the query once a source has changed, until the next refresh. Their reads now fail while the metadata of a source
  is damaged.
- **Test:** `MaterializedViewTest.rulesOfARenamedSourceApplyAfterItsNameIsReused`.
