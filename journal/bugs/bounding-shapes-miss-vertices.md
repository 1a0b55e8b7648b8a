# An oriented envelope or bounding circle misses vertices

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** The rectangle of a straight road lacked half of it, and the circle of equal points was empty.
- **Cause:** JTS's calipers compare the distances of neighboring vertices, which are rounding noise if those are nearly collinear. Its circle drops
  the only vertex of a hull.
- **Fix:** `OrientedEnvelope` finds the tangent vertices by the angles of the edges. The circle is computed from the hull.
- **Failed attempts:** None was run. A special case for straight lines would miss a slanted rectangle with further vertices on its sides.
- **Cost:** A rectangle can start at another corner.
- **Test:** `ConstructionsTest` compares 2,000 seeded sets with a search of all directions.
