# A statement that needs a slot of its user and one of its cluster can starve (open)

- **Found by:** A reader of [the fix for limits across routing groups](limit-ignores-other-routes.md). A developer reproduced it on real processes.
- **Symptom:** A user and a cluster each had a limit of 1. Another user kept the cluster full, and the first ran queries in another routing group. Her statement for the full cluster failed with
  `GATEWAY_QUEUE_TIMEOUT` after the configured 40 s, while over 40 later statements ran. With two streams of short queries whose ends could coincide, it started after 6.5 s.
- **Cause:** The statement needs both slots in one dispatch pass. While it waits for either, a later statement may take the other, so that no slot stays idle.
- **Failed attempts:** The statement kept its user's slot while its group was full, through the scope `USER` for that deferral. That ended the starvation, but one long query of another user then stopped
  her in every other group, and `aStatementThatWaitsForAFullGroupDelaysNoOtherRoute` failed. Two variants were rejected without a run. Keeping the slot only after a later statement has overtaken this one stops her just as
  long once it applies. Keeping the cluster's slot lets a user at the limit stop all others.
- **Cost:** None, since nothing changed.
- **Test:** `LimitAcrossRoutesTest.laterStatementsDoNotStarveOneThatNeedsTwoSlots`, an expected failure. It passed with the attempt.
