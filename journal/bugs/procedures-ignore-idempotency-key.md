# Procedures ignored idempotency_key

- **Found by:** The list of known issues.
- **Symptom:** The retry of a committed `migrate` or `add_files` failed, and that of `rollback_to_snapshot` undid the writes that had followed it.
- **Cause:** Only DML statements looked for the key.
- **Fix:** The four procedures that change rows store a key that is derived from the session's key and the call, so a script can still share one key
  between them and a write. Maintenance procedures ignore it, since their repetition changes no row.
- **Failed attempts:** None.
- **Cost:** One table property for each call.
- **Test:** `IdempotencyKeyTest.repeatedImportsAndRollbacksTakeEffectOnce`.
