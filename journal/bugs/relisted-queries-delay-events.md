# A gateway's restart delayed new usage and events

- **Found by:** An independent tester of the events.
- **Symptom:** With about 12,000 retained queries, one event was over 100 s late.
- **Cause:** A new gateway lists every retained query, and queued each in `pending_usage` again, ahead of the real ones.
- **Fix:** A query that the usage has is not queued.
- **Cost:** One index lookup for each ended query. Not measured.
- **Test:** `UsageStoreTest.queriesThatAreListedAgainDoNotDelayANewOne`.
