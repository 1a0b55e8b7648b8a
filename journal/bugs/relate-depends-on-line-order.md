# ST_Relate depends on the order of a multi-line's elements

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** The ends of an open line were no boundary if a closed line preceded it.
- **Cause:** `RelateNG.computeLineEnds` of JTS 1.20 skips the lines outside the other envelope after any line end in the exterior, even an interior
  one.
- **Fix:** `IntersectionMatrices` adds the entry for a boundary point outside that envelope.
- **Failed attempts:** None was run. Putting open lines first misses a ring of several open lines.
- **Cost:** One pass over the lines' ends.
- **Test:** `IntersectionMatricesTest` compares 5,000 seeded pairs with JTS's topology graph.
