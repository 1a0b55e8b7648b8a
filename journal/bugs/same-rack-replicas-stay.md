# Replicas stayed on one rack after another rack regained space

- **Found by:** a reader of the code.
- **Symptom:** In the simulation, a result that was saved while the other rack was full kept both replicas on one rack.
- **Cause:** Free space and quarantines change without an event that starts a repair scan.
- **Fix:** The repairer scans once in each inventory interval.
- **Cost:** One scan of all winners every 20 s on the leader.
- **Test:** `ResultDurabilityTest.replicasOnOneRackAreSeparatedWhenAnotherRackRegainsSpace`.
