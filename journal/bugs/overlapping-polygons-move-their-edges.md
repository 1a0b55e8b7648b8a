# A set operation missed the edges of overlapping polygons in a collection

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** A triangle minus a collection that had this triangle and an overlapping one was a sliver. A point on such an edge was missing from the
  intersection of two collections.
- **Cause:** JTS needs the polygons united, and the union has rounded vertices where their edges cross.
- **Fix:** The overlays of a collection's parts snap vertices within 64 ulps of the greatest coordinate. Points meet the original rings of either
  operand.
- **Failed attempts:** Snapping alone still lost the point, since JTS does not snap points.
- **Cost:** Features of a collection that are closer than that tolerance merge. Not timed.
- **Test:** `OverlaysTest.overlappingPolygonsKeepTheirEdges`, which also passed with 60,000 cases.
