# A materialized view of 0.4.0 failed or misled after the upgrade

- **Found by:** An independent tester of the fixes for materialized views.
- **Symptom:** An unchanged view with `WHEN STALE FAIL` failed with `VIEW_IS_STALE`, which no release did. A view with a zoned `JSON_TABLE` column
  still gave the rows of another time zone.
- **Cause:** Every refresh of 0.4.0 counted as stale, because it has not recorded all of its dependences. Within a grace period that has no effect.
- **Fix:** A read analyzes the query of such a view again. If it uses the same versions of the same sources, that analysis completes the refresh. If
  it depends on a time zone that the refresh lacks, the rows are not used.
- **Failed attempts:** None.
- **Cost:** Until its next refresh, a view of other views or of Delta tables stays stale, since their versions have another form. SQL/JSON inside such
  a view or a function is not seen within the grace period.
- **Test:** `MaterializedViewTest.refreshOfTheEarlierReleaseIsUsedWhileItsSourcesAreUnchanged` and
  `refreshOfTheEarlierReleaseIsNotUsedIfItsTimeZoneIsUnknown`.
