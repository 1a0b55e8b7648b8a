# Regular pauses of the leader kept ended queries forever

- **Found by:** A developer of the promise check, whose leader still held 681 of 824 ended queries with a retention of 30 s.
- **Symptom:** In the simulation, a pause of 1.1 s every 11 s kept an ended query past its retention.
- **Cause:** Each pause of over a second restarted the retention of every ended query. That run was on an overloaded machine; it was not repeated, so this is its probable cause.
- **Fix:** A pause postpones the expiry by its own length.
- **Failed attempts:** None.
- **Cost:** None. A failover still restarts every retention, since requests are not logged. `query.statement-memory` bounds what is kept.
- **Test:** `LeaderPauseTest`.
