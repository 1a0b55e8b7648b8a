# A resumed query read files that were replaced after its failure

- **Found by:** An independent tester of resumed queries.
- **Symptom:** With `shared-file-system=false`, a sum had 2 files of one version and 22 of the next.
- **Cause:** A copy counts as replaced if it is younger than the query, and the age of the call was used.
- **Fix:** A resumed query inherits the age of the query that listed the files.
- **Failed attempts:** None.
- **Cost:** The `log` format has a new version.
- **Test:** `ResumeQueryTest.copyThatWasReplacedBeforeTheResumeFailsIt`.
