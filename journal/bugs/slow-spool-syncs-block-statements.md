# Slow syncs on all spool nodes blocked new statements

- **Found by:** An independent tester of the coordinator. It came with the [wait for a slow witness](log-loss-without-working-spool.md).
- **Symptom:** While each sync took 6 s, no statement was answered, not even `SELECT 1`.
- **Cause:** A registration waited up to 24 s for a witness, and the gateway replaced it with a new one after 10 s. A request for an error or a first page likewise waited for a later sequence at each repetition.
- **Fix:** Registrations do not wait while the current or the last save has taken over 1 s. Commits, kills, errors and first pages still wait, and a repeated request for the last two waits for the sequence of the first.
- **Failed attempts:** None. A longer timeout in the gateway was rejected: clients give up after 30 s, and the gateway registers queued statements one at a time.
- **Cost:** While saves are slow, only [workers](log-loss-without-working-spool.md) witness a registration; that query has committed nothing. A statement in the first second of the slowness waits up to 10 s, and can leave an abandoned registration.
- **Test:** `LogLossTest.slowSyncsDelayOnlyTheFirstRegistration`, `repeatedRequestForAFailureWaitsForTheSaveOfTheFirst` and `lossOfARegistrationIsDetectedOnceSyncsAreFastAgain`.
