# One damaged or forbidden table of a REST catalog failed column listings

- **Found by:** A tester of the fixes in the Iceberg catalogs. Release 0.2.0 did not have the bug.
- **Symptom:** A table with invalid metadata failed `information_schema.columns`, and stopped all deletions of files. A table that the token
  may not load failed the listing too.
- **Cause:** Both counted as an outage. A server on the Iceberg library also tries to parse the file for about 90 s, so the request timed
  out before its status 500.
- **Fix:** An error that names a parser's exception is FILE_CORRUPT. If a load times out while the server answers other requests, it is
  repeated with a timeout of 150 s, and that verdict is kept for an hour, or until a load succeeds within 3 s. Status 403 is the table's
  defect if its schema can still be listed. A server that hides the cause of its status 500 still looks like one whose storage is down.
- **Failed attempts:** Reading only the error did not help, since it never arrived in time. Taking every slow table for damaged was
  rejected: the guard would then delete the files of a registration during an outage. Starting the long request after 10 s cut the wait only from
  218 s to 200 s: the library repeats a load that gets status 500 at least once, and has no setting or hook against that.
- **Cost:** With such a server, the first look at the damaged table in an hour takes about 3.5 minutes, also within a DROP, and each later
  one 3 s. The library repeats a request twice instead of five times; `outage-timeout` still applies.
- **Test:** `RestInvalidMetadataTest`, and `RestDamagedFileTest` with the real backend. `RestKnownIssuesTest` shows the open cases.
- **Why the rest has no fix:** A status 500 without a cause is byte for byte the response of an outage, and a listing that skips tables in an outage
  [answers wrongly](listing-drops-tables-in-outage.md). The collector cannot proceed without the verdict, since a table that is only slow
  [may use the files](unreadable-importer-loses-files.md).
