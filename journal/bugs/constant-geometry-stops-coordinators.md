# A constant geometry stops the coordinators

- **Found by:** An independent tester of extreme input.
- **Symptom:** One statement of 150 characters made two leaders with 1 GB exit.
- **Cause:** Planning built a WKT of 614 MB, or parsed 3,900,000 points, before any check of the size.
- **Fix:** The parsers count the commas first. WKT is written into `BoundedText`, also for a client.
- **Failed attempts:** The count alone missed 7 million nested arrays in a GeoJSON text, with which a tester of the clients and connectors stopped two
  leaders again. The parsers now also check an estimate of their memory, from the brackets and commas, against the limit of a function.
- **Cost:** One more pass over a parsed text.
- **Test:** `GeometryTextsTest.refusesTooManyVerticesBeforeItParsesThem`, `checksTheMemoryOfNestedArraysBeforeItParsesThem` and `stopsWritingAHugeText`.
