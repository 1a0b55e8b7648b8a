# A repeated REST request made Bobbin delete a committed snapshot

- **Found by:** an independent tester of table writes.
- **Symptom:** The library repeated an applied commit after status 503, and got 404 because the table had been renamed. Bobbin deleted the
  manifests and the data files.
- **Cause:** "No table of that name" counted as "not applied".
- **Fix:** A look-up returns an `Effect`: applied, not applied, pending or unknown. After an error response it searches the catalog for the
  table's UUID. If no entry has it, a metadata file with the key makes the outcome unknown, and the files stay. A write that lost to a drop
  is still rejected at once, since no such file exists. That leaves one false outcome: an applied request that is repeated after the table
  and its files were dropped gives `TABLE_NOT_FOUND`.
- **Rejected:** Treating every 404 as unknown: each write that races with a drop would wait for the commit timeout.
- **Cost:** A listing of the catalog when a commit finds its table gone.
- **Test:** `RestOutcomeTest.findsARepeatedInsertInTheRenamedTable`, `keepsARepeatedInsertIntoATableThatLeftTheCatalogWithItsFiles`.
