# The error of a submission lacked the call that resumes it

- **Found by:** An independent tester of resumed queries.
- **Symptom:** `submit_query` of a resume that failed in its first second had taken the checkpoint, but its error did not name the new query.
- **Cause:** Only an ordinary poll added that line.
- **Fix:** Both add it.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `GatewayRoutingTest.errorOfASubmissionNamesTheCallThatResumesIt`.
