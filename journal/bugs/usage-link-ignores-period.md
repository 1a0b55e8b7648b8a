# A user's link on the usage page listed queries of other periods

- **Found by:** An independent tester of the web UI, in a browser.
- **Symptom:** A row with 9 queries led to a list of 33.
- **Cause:** The search had only an upper bound on the creation time, and the usage counts a query at its end.
- **Fix:** The search has `endedFrom` and `endedBefore`, and the link sets them.
- **Cost:** None.
- **Test:** `WebUiIT.userLinkOfTheUsagePageListsOnlyThatPeriod`.
