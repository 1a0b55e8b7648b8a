# A dropped view was listed as a table

- **Found by:** A review of the code.
- **Symptom:** A view that was dropped during a listing had the type BASE TABLE.
- **Cause:** The names and the kinds came from two listings of the views.
- **Fix:** One listing gives both.
- **Cost:** No format or protocol changed. Not timed.
- **Test:** `MetadataListingTest.viewThatIsDroppedDuringTheListingIsNotATable`.
