# The geometry parsers drop or invent coordinates

- **Found by:** An independent tester of the geospatial functions.
- **Symptom:** KML lost the second ring of one `innerBoundaryIs`, GeoJSON read the position `[1]` as (1 0), and WKT ignored the text after `EMPTY`.
- **Cause:** JTS's readers are lenient.
- **Fix:** Each is an error. For KML, every `coordinates` element must be in the result.
- **Failed attempts:** None.
- **Cost:** One more pass over the text.
- **Test:** `GeometryTextsTest`.
