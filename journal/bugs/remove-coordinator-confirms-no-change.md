# `remove-coordinator` succeeded and changed nothing

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** With an HTTP address, or `replace-coordinator` with swapped arguments, the command exited with 0. The operator would then stop a
  member.
- **Cause:** The leader takes the removal of an unknown address for the repetition of a completed change.
- **Fix:** The commands first check that the address is a member. `--if-member` omits that check.
- **Failed attempts:** None.
- **Cost:** A script that repeats a completed change needs `--if-member`. The HTTP endpoint, which the commands poll, still answers such a request as
  complete.
- **Test:** `CoordinatorReplacementIT`.
