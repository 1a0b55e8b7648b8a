# ST_Polygonize gives different results for equal lines

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** 2,000 calls on two crossing triangles gave two areas, so a retry changed the rows.
- **Cause:** JTS visits the edges in the order of their identity hashes.
- **Fix:** `OrderedPolygonizer` replaces that set with an ordered one, by reflection, since the graph class is not public.
- **Failed attempts:** Normalizing the result, as before, does not undo the choice of a Z or of a shell.
- **Cost:** None.
- **Test:** `ConstructionsTest.equalLinesGiveEqualPolygons`.
