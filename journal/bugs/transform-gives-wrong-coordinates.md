# ST_Transform returns coordinates that are kilometers off

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** Wellington was 2,375 km off in EPSG:3994, and the longitude 286 became the antimeridian.
- **Cause:** Proj4J was trusted for every code. Some formulas and definitions are wrong, some datums lack their shift, and it clamps longitudes.
- **Fix:** `CoordinateSystem` checks each system at its first use against three stored points of PROJ 9.9, and its datum shift only if the datums
  differ. Longitudes are wrapped, and each vertex must survive the opposite transformation.
- **Failed attempts:** Checking the shift only at the center accepted NAD27, and so its error on the coasts. Requiring a registered shift refused
  geocentric datums such as CGCS2000.
- **Cost:** Of 5,558 codes with reference points, 158 failed in Proj4J before and 38 more are refused. 533 are refused across datums. Each vertex is
  projected twice; not timed.
- **Test:** `ReprojectorTest`.
