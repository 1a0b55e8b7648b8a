# A confirmed entry of the catalog log could lack its end marker

- **Found by:** a reading of the code, as a lead.
- **How it showed:** With a full disk or a kill between an entry's link and its end marker, the repeated commit found the entry and
  confirmed it. A later loss of that entry went unnoticed, and the table had its old rows.
- **Cause:** Only `CatalogLog.appendEntry` wrote the marker.
- **Fix:** `DirectoryPointerStore.findOutcome` raises the marker before it returns an outcome.
- **Cost:** Such a statement waits until the disk has room. Each commit lists `catalog-log-end` once more.
- **Test:** `DirectoryPointerStoreTest.confirmsAnEntryOnlyWithItsEndMarker`.
