# Unknown groups counted as none in filters, routing rules and resource groups

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A filter or a mask with `contains(current_groups(), ...)` did not restrict a user who had a password or was impersonated. Such a
  user also skipped every `userGroup` selector.
- **Cause:** Only `AccessRule` distinguished unknown groups from an empty list.
- **Fix:** `UserIdentity.checkGroupsAreKnown` fails the analysis of `current_groups()`, and a new statement whose first possible routing rule or
  resource group has a `userGroup`. A statement that is already queued keeps the old matching, since a failure there would stop the loading of
  the queue.
- **Failed attempts:** None.
- **Cost:** Users without a token need a `user` selector above the others.
- **Test:** `TableRestrictionTest.unknownGroupsGiveOnlyWhatEveryGroupHas`, `RoutingRulesTest.unknownGroupsDoNotSkipARule`, `ResourceGroupsTest`.
