# Files outside the vended prefixes were read with the node's credentials

- **Found by:** A review of the limits in the manual.
- **Symptom:** A table of a REST catalog could name files that the catalog had not granted, and a query returned their rows.
- **Cause:** A request without vended credentials fell back to the AWS SDK's default chain, which garbage collection needs.
- **Fix:** Scans use a second storage client without that fallback, except in `node-credentials-locations`.
- **Failed attempts:** None.
- **Cost:** A second S3 client for such a catalog. A table with files outside its prefixes needs the key.
- **Test:** `RestCredentialsTest.filesWithoutVendedCredentialsNeedTheOperatorsConsent`.
