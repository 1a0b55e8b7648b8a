# `DESCRIBE` showed other types than a view returns

- **Found by:** The developer of the fixes for [field names](view-lowercases-row-fields.md) and [precisions](view-stale-at-creation.md).
- **Symptom:** A column of type `time(7)` was described as `time(6)`, and a field `userId` as `userid`.
- **Cause:** It showed the types that the catalog stores.
- **Fix:** `DESCRIBE` analyzes a view that has a nested or temporal column. If the user cannot run the view, it shows the stored types. For the listings, a
  new view keeps the precisions and field names that its Iceberg schema loses in the property `bobbin.column-types`.
- **Still open:** A listing differs for an older view until it is replaced, and once a source has gained precision or changed a field's case. Only the
  source shows that.
- **Failed attempt:** A listing analyzed each view as `DESCRIBE` does, which made the test below pass. But it opened the tables of every view: with new caches, the
  columns of 50 views of CSV tables took 1,661 to 1,790 ms instead of 61 to 75 ms (three runs, 4 shared cores). With the sources' catalog
  unreachable, the listing of the views' own catalog failed with `JDBC_ERROR` after 30 s, where it otherwise took 72 ms.
- **Cost:** Such a `DESCRIBE` opens the view's tables, and fails during an outage of their catalog.
- **Test:** `writes/6-stored-types.test`. `KnownViewIssuesTest.aListingShowsThePrecisionThatASourceHasGained` is expected to fail.
