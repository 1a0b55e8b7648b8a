# A commit re-enabled a deletion that the table's owner had disabled

- **Found by:** An independent tester of these fixes.
- **Symptom:** While Bobbin had suspended `write.metadata.delete-after-commit.enabled`, the owner set it to false. A later commit set it to true, and
  the server deleted old metadata files.
- **Cause:** The suspension wrote the same value as the owner.
- **Fix:** It writes `FALSE`, and ends without a change if the property has any other value that is not true.
- **Failed attempts:** None.
- **Cost:** An owner who writes exactly `FALSE` during a suspension is not recognized.
- **Test:** `RestMetadataDeletionTest.keepsTheMetadataFilesOfARegisteredTable`.
