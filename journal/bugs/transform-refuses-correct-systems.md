# ST_Transform refuses systems on a sphere

- **Found by:** An independent tester of the geospatial fixes.
- **Symptom:** EPSG:2163, 3785 and NSIDC's polar grids had no confirmed shift, although 0.4.0 was right for them.
- **Cause:** The reference points had no shift wherever the registry has none. These systems take the coordinates of WGS 84 as they are.
- **Fix:** Their reference shift is zero.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ReprojectorTest`.
