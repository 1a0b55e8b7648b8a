# A comment on a REST view restored its earlier owner

- **Found by:** An independent tester of access rules, as a lead.
- **Symptom:** Another engine changed the owner during the request of `COMMENT ON VIEW`, which then wrote the earlier one back.
- **Cause:** The request had all properties and a new version, and the protocol compares only the UUID.
- **Fix:** A change of only the view's comment sends only that. The comparison before the request includes the properties. A column's comment was part of a
  new version, which overwrote another engine's concurrent replacement. It is now a property that names the version to which it applies.
- **Failed attempts:** Asking the library whether the version is new failed the test, since it also compares the summary that the creator has written.
- **Not built:** Selecting the new version by its expected ID keeps one concurrent replacement, but reverts the second of two.
- **Cost:** In a REST catalog, other engines do not show a comment that `COMMENT ON COLUMN` has set on a view.
- **Test:** `UnconditionalRequestTest.aCommentKeepsTheOwnerThatAnotherEngineSetsDuringItsRequest` and `aColumnCommentKeepsTheTextThatAnotherEngineSetsDuringItsRequest`.
