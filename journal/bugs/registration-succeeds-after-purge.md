# register_table succeeded after an expiry had deleted its files

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A stalled call registered an unreadable table.
- **Cause:** Only a missing metadata file showed an ended deletion, and an expiry leaves that.
- **Fix:** After its lists are written, the call also checks the current manifest list and, if garbage is pending in the table's directories, every
  file of the current snapshot.
- **Failed attempts:** None.
- **Cost:** In the second case, one request for each file. Not timed.
- **Test:** `AdoptionCommitTest.aRegistrationConflictsWithAnEndedDeletionOfItsSnapshot`.
