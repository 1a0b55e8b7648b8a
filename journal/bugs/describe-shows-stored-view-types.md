# `DESCRIBE` showed other types than a view returns

- **Found by:** The developer of the fixes for [field names](view-lowercases-row-fields.md) and [precisions](view-stale-at-creation.md).
- **Symptom:** A column of type `time(7)` was described as `time(6)`, and a field `userId` as `userid`.
- **Cause:** It showed the types that the catalog stores.
- **Fix:** `DESCRIBE` analyzes a view that has a nested or temporal column. If the user cannot run the view, it shows the stored types. Listings keep
  them too, since they would have to open the tables of every view.
- **Failed attempts:** None.
- **Cost:** Such a `DESCRIBE` opens the view's tables, and fails during an outage of their catalog.
- **Test:** `writes/6-stored-types.test`.
