# A table's location could be inside a table of another catalog

- **Found by:** An independent tester of access rules, as a lead.
- **Symptom:** If a `files` or `hive` catalog shares the Iceberg catalog's root, `CREATE TABLE ... WITH (location = ...)` added files to the directory of one of its
  tables, for which the user needed no right.
- **Cause:** The check knew only the layout of Iceberg tables.
- **Fix:** If a directory between the root and the location has files of its own or partition directories, the cluster's other catalogs are asked whether it is a
  table's. A schema's location gets the same check.
- **Not built:** Asking them for every location would list all Hive partitions for each such statement, and fail it in a metastore's outage. Refusing by the
  directory's content alone would refuse a schema directory with a loose file. So a table that is empty, or has files only in plain subdirectories, is not recognized.
- **The rest of the lead:** A table in the directory of a dropped one gains nothing: it cannot import those files without the right to write every table, and the
  drop's record keeps them for its retention.
- **Cost:** Two listings for each such directory, in a statement that names a location. Not timed.
- **Test:** `SharedRootTest`.
