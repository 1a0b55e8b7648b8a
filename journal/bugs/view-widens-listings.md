# A view widened its reader's listing

- **Found by:** An independent tester of security.
- **Symptom:** A statement that read a definer view of `information_schema.schemata`, and then that table, listed the owner's schemas.
- **Cause:** All references share one table, which had the rights of the first.
- **Fix:** A listing always has the session user's rights.
- **Cost:** A view of a listing no longer shows what only its owner may see.
- **Test:** `WriteAccessTest.viewDoesNotWidenTheListingOfItsReader`.
