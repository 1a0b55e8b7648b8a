# WKT lost the digits of small coordinates

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** `ST_AsText` and the client's WKT kept 16 fraction digits, so 1e-20 became 0, and most longitudes near 0 changed in a round trip.
- **Cause:** That is the default of JTS's writer.
- **Fix:** One formatter, for the function and the client, prints the shortest digits that identify the double. GeoJSON keeps the 8 digits of Trino's
  serializer.
- **Failed attempts:** None.
- **Cost:** Longer text for computed vertices; not timed.
- **Test:** `GeometryTextsTest.wktKeepsEveryBitOfACoordinate`.
