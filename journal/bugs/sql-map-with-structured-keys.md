# A map with row keys crashed `bobbin sql`

- **Found by:** A review of the code, as a lead that nobody had run.
- **Symptom:** `SELECT map(ARRAY[ROW(1, 'a')], ARRAY[2])` ended with a stack trace about base64.
- **Cause:** Trino's Java client decodes no map key of a row, array or map type.
- **Fix:** `DecodableColumns` gives the decoder `varchar` as the type of such a key, which the protocol sends as text. A first fix only named the cause.
- **Cost:** The column types are converted once for each page. Not timed.
- **Test:** `SqlSessionTest.printsAMapWithArraysAsKeys`.
