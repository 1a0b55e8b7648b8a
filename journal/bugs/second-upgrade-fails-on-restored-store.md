# A second upgrade could not migrate a restored store

- **Found by:** An independent tester of upgrades.
- **Symptom:** After a return to 0.2.0 with `pg_restore --clean`, the next upgrade left the store down.
- **Cause:** The restore keeps the tables that the dump lacks, and migration 6 created them again.
- **Fix:** It drops them first. Migrations 4 and 5 are released and cannot change, so a return to 0.1.0 needs an empty database.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `SchemaMigrationTest`.
