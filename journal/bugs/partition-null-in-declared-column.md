# A declared partition column refused the directory k=NULL

- **Found by:** An independent tester of the file connectors, on real clusters of 0.2.0.
- **Symptom:** Declaring `k` as `bigint` failed every query.
- **Cause:** Any declaration made `NULL` text.
- **Fix:** It is text only in a `varchar` column.
- **Cost:** None.
- **Test:** `FilesCatalogTest`.
