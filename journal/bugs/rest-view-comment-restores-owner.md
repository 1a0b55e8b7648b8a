# A comment on a REST view restored its earlier owner

- **Found by:** An independent tester of access rules, as a lead.
- **Symptom:** Another engine changed the owner during the request of `COMMENT ON VIEW`, which then wrote the earlier one back.
- **Cause:** The request had all properties and a new version, and the protocol compares only the UUID.
- **Fix:** A change of only the view's comment sends only that. The comparison before the request includes the properties. A column's comment needs a
  version, and can still overwrite another engine's concurrent replacement, with both text and owner.
- **Failed attempts:** Asking the library whether the version is new failed the test, since it also compares the summary that the creator has written.
- **Cost:** None.
- **Test:** `UnconditionalRequestTest.aCommentKeepsTheOwnerThatAnotherEngineSetsDuringItsRequest`.
