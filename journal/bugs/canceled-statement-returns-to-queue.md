# A canceled statement was listed as waiting again

- **Found by:** A developer who repeated the gateway's tests with random delays of up to 250 ms in the store and the scripted coordinators.
- **Symptom:** `GatewaySecurityTest` found a statement in the queue after its cancel was confirmed. It was listed until the next dispatch pass, and never started.
- **Cause:** A pass tracked each statement of its listing again, also one that the gateway had resolved since. It then counted as restored, and could delay later statements for that time.
- **Fix:** The pass tracks a statement whose outcome the gateway has seen only if the store has none, as after a restore.
- **Failed attempts:** None.
- **Cost:** One read of the store for each such statement.
- **Test:** `GatewayRoutingTest.statementThatIsCanceledDuringADispatchPassDoesNotReturnToTheQueue`.
