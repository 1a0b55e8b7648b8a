# A token without the groups claim skipped the rules of its user's groups

- **Found by:** An independent tester of login and access rules.
- **Symptom:** A member of a restricted group read unfiltered, unmasked rows with an access token that lacked the claim, after a renewal without
  an ID token, or after removing the scope `profile` from the login URL. A claim such as `staff,contractors` counted as one group.
- **Cause:** `ClaimMapping` took a missing claim for an empty list, because some providers omit that.
- **Fix:** A missing or ambiguous claim gives unknown groups. `omits-empty-groups` restores the empty list, but only for a token with all
  configured scopes, and not for a renewal without an ID token. A renewal that loses the claim is refused, so the user logs in again.
- **Failed attempts:** None.
- **Cost:** Users without groups need the setting at a provider that omits the claim.
- **Test:** `ClaimMappingTest`, `CompanyLoginTest.tokenWithoutTheClaimHasUnknownGroups` and `renewalThatLosesTheClaimNeedsAnotherLogin`.
