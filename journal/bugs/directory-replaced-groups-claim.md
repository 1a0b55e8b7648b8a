# LDAP or a group file made the groups of a user without a token known

- **Found by:** A review of the limits in the manual.
- **Symptom:** A group that existed only in a claim did not restrict a user with a password, an impersonated user or a view's creator, once LDAP
  groups or a group file were configured. Neither did a group that contained the user's LDAP group.
- **Cause:** `UserDirectory.addGroups` treated one answering source as all of them, and `LdapDirectory` searched only for direct memberships.
- **Fix:** With a `groups-field`, such a user's groups stay unknown unless `security.directory-has-all-groups` is set. The search follows nested
  groups.
- **Failed attempts:** None.
- **Cost:** One more LDAP search for each level of nesting. Nested members also get the grants of the outer group.
- **Test:** `UserDirectoryTest.directoryDoesNotReplaceAGroupsClaimByDefault` and `followsNestedGroupsThroughACycle`.
