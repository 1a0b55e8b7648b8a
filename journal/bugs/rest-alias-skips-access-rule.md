# A REST server could give a denied table a second name

- **Found by:** An independent tester of access rules, as a lead.
- **Symptom:** With a server that reads `t@main` as `t`, the name loaded the table, and rules match names.
- **Cause:** The response to a load has no name to compare.
- **Fix:** A name with other characters than `a-z`, `0-9`, `_` and `-` must be in the server's listing.
- **Failed attempts:** None.
- **Cost:** One listing for each load of such a name.
- **Test:** `UnconditionalRequestTest.anAliasOfTheServerNamesNoTableOrView`, with a server that imitates the alias.
