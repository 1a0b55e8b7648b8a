# A copy whose user could not read `bobbin_origins` deleted the original's files

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The user of a test copy had rights only to the three tables of 0.2.0. `DROP TABLE` there destroyed the original's table.
- **Cause:** A denied read counted as a missing row, which means the original. Likewise, a dump from 0.2.0 whose user could not create the
  table never looked for the markers.
- **Fix:** A catalog that cannot read the row deletes no file, and its backup fails. One that cannot store its first row reads and writes
  the markers anyway. Even if it finds no other origin, it deletes only below its `location`.
- **Failed attempts:** Trusting the search for markers alone. It finds the original's root through the catalog's tables, so it found
  nothing after the drop of the last one.
- **Cost:** An original whose user lacks these rights keeps those files too, with a warning, until the rights are granted.
- **Test:** `CatalogFaultsIT.aCopyWithRightsOnlyToTheSecondReleasesTablesKeepsTheFiles`.
