# Filters missed, and DELETE removed, imported rows with dates before 1582

**Found by** an independent tester of the connectors.

**Symptom.** Spark imported a file in the legacy calendar with three rows of `0001-01-01`. `WHERE d = DATE '0001-01-01'` found none, and
`DELETE WHERE d <> DATE '0001-01-01'` deleted all three.

**Cause.** The reader converts such dates, but the manifest's bounds are the stored day numbers, which are up to ten days off.

**Fix.** A manifest does not name its file's calendar. Both calendars agree on whether a day is before 1582-10-15, so later literals compare
rightly with either. `IcebergFilters` no longer translates an earlier date, or a timestamp before 1900, which depends on the writer's zone.

**Cost.** A condition on such a literal prunes only row groups and identity partitions, and its `DELETE` otherwise deletes single rows.

**Test.** `ForeignMetadataTest.ignoresTheBoundsOfDatesInTheJulianCalendar`.
