# A materialized view missed dependences on the time zone and the date

- **Found by:** An independent tester of materialized views.
- **Symptom:** A view with `json_value(... RETURNING timestamp with time zone)` or `CAST(time AS timestamp)` was `FRESH` in a session whose query had
  other rows.
- **Cause:** `SessionDependence` listed functions by name, and the current time was found only in the syntax tree.
- **Fix:** Any function that creates a zoned value from arguments without a zone counts as dependent, unless it is known not to be. So does a JSON
  path with `datetime()`, or with a zoned or `time` argument. A conversion that gives a `time` a date or a zone counts as a use of the current time.
- **Failed attempts:** None.
- **Cost:** A view with `datetime()` in a JSON path is never `FRESH`.
- **Test:** `MaterializedViewTest.aSessionWithAnotherZoneOrLocaleRunsAQueryThatUsesIt` and `samplesAndSessionValuesAreNeverFresh`.
