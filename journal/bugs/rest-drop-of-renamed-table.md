# DROP on a REST catalog succeeded although the table had been renamed

- **Found by:** the project's own review, which had recorded it as a limit.
- **Symptom:** A drop that raced with a rename reported success, and the table still existed.
- **Cause:** After the permit, a missing name counted as the effect of the drop.
- **Fix:** A call knows whether its own last request was sent, so a drop that lost a race is rejected. After a lost response it succeeds
  only if no entry of the catalog has the UUID, and is otherwise unknown.
- **Cost:** A listing of the catalog after a lost response.
- **Test:** `RestOutcomeTest.rejectsADropThatLostToARename`, `doesNotConfirmTheDropOfARenamedTableAfterALostRequest`.
