# `ST_VoronoiPolygons` failed for valid points

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** `MULTIPOINT ((0 0), (0.1 0), (0.2 0), (0.3 0))` failed with "non-noded intersection".
- **Cause:** The rounded circumcenters made the ring of a cell cross itself, and JTS clips cells with an overlay that is not robust.
- **Fix:** Each cell is replaced by its convex hull, and clipped with the robust overlay. The triangulation also yields after each site, so a cancel
  interrupts it.
- **Failed attempts:** None.
- **Cost:** The first vertex of a cell can differ. Not timed.
- **Test:** `ConstructionsTest.voronoiCellsCoverTheirBoxAndHaveTheNearestSite`, which also passed with 60,000 cases, and
  `YieldPointsTest.triangulationYieldsForEachSite`.
