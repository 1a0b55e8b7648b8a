# A geometry with an empty member has invalid GeoJSON or WKT

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** The texts had `[[1,2],]` and `POLYGON ZEMPTY`.
- **Cause:** JTS's writers.
- **Fix:** GeoJSON omits the empty members of multi-geometries and empty holes, and WKT gets its space.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GeometryTextsTest`, and `geospatial.test`.
