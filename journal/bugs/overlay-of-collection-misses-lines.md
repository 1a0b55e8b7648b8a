# A set operation misses the lines of a collection

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** The intersection of a line with a collection that had this line was three points.
- **Cause:** The lines of a collection were united first, which splits them at rounded crossings.
- **Fix:** Only polygons are united. A line meets the other operand's lines and rings in one overlay, before its polygons, and a subtrahend of a lower
  dimension is skipped.
- **Failed attempts:** With only the first change, a line that was both a member and inside a polygon came back twice, slightly moved.
- **Cost:** One more overlay for an intersection with a collection; not timed.
- **Test:** `OverlaysTest`.
