# `attach_query` started a statement whose client had been told that it failed

- **Found by:** A developer of the gateway, by reading the code.
- **Symptom:** A gateway that was cut off from the store reported `GATEWAY_STORE_UNAVAILABLE`. Another one registered the statement, and a second client's `attach_query` started it.
- **Cause:** Any reader's poll started a query.
- **Fix:** An attached client neither starts an ordinary query nor keeps its registration alive. It can still start a detached one, so a waiting `submit_query` gets `COMMIT_OUTCOME_UNKNOWN`, like any detached statement.
- **Failed attempts:** None.
- **Cost:** An ordinary query whose submitter left before its first poll cannot be rescued by attaching. A cluster of release 0.2.0 still starts it.
- **Test:** `UnattendedQueryIT.onlyItsSubmitterStartsAnOrdinaryQuery`, `StoreFailureTest`.
