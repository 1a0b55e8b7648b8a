# The reasons of the collector named tables that the user may not see

- **Found by:** An independent tester of access rules.
- **Symptom:** `wait_reason` and `PURGE_INCOMPLETE` named the table that retained the files.
- **Cause:** The reasons are free text, which also has paths and the errors of other catalogs.
- **Fix:** Only a user who may write every table gets the text of a deferral. Others get a fixed sentence.
- **Failed attempts:** None was built. Removing single names would miss those in paths and in the errors of servers.
- **Cost:** A restricted user must ask an administrator for the reason.
- **Test:** `GarbageReasonTest`.
