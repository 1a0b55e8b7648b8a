# A killed read ran again when its cluster was lost

- **Found by:** An independent tester of moved reads, on two real clusters.
- **Symptom:** After a successful `kill_query`, the read's cluster was paused. The read moved, and its client got all its rows. A detached read that had exceeded its time limit moved too.
- **Cause:** A gateway removed a saved statement when it relayed the query's error or cancel. For any other failure, only a cleanup did, every 15 s and for rows older than 15 s.
- **Fix:** A listing that shows a query as failed removes its statement.
- **Second fix:** A kill or failure in the last second before the loss was in no listing. The gateway now deletes the statement when it registers a `kill_query` of the owner or an administrator, before it confirms a cancel, and when the API relays the failure. The first two wait up to a second for the store. A failure that no gateway has reported can still be followed by a move, which no client can tell from a loss just before the failure.
- **Cost:** One write of the store for each such kill or cancel, not measured. A read also stays where it is if that call of `kill_query` then fails.
- **Test:** `LostClusterTest.aReadThatHasFailedWithoutAClientDoesNotRunAgain` and `aReadWhoseEndIsReportedBeforeAnyListingDoesNotRunAgain`.
