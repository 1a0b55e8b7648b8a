# An imported file's values moved to another column

- **Found by:** A review of the known limits.
- **Symptom:** Once another engine had reused a name and maintenance had removed the schemas, manifests and metadata files that show it, an imported
  file's values appeared in the new column. Release 0.3.0 refused that read. The same followed another engine's temporary reversal of a reuse by
  Bobbin.
- **Cause:** A check of the manifest's column sizes had been removed, because it compared only 100 columns and so refused wide imports.
- **Fix:** `MappingVerifier` refuses two columns if one has metrics that its mapped column does not explain, and the other has an unexplained column
  of that size. It uses all metrics, and only for imported files whose schema at the import is unknown.
- **Failed attempts:** None.
- **Cost:** Splits of imported files in a table with removed schemas carry their column sizes. A file that Spark imported after Bobbin's reuse of a
  name is refused too, once Spark has changed the mapping and nothing dates the import. A file without metrics follows the mapping.
- **Test:** `SchemaHistoryTest.refusesTheColumnsOfAReuseWhoseSchemasWereRemoved`, `refusesTheColumnsOfASwapWhoseSchemasWereRemoved` and
  `readsAnUndatedFileOfATemporaryReturnToAnEarlierSchema`; `SparkInteroperabilityIT.refusesImportedColumnsWhoseMetricsShowAReusedName`.
