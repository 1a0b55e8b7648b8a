# A drain survived `down` and `up`

- **Found by:** A reader of the code, as a lead.
- **Symptom:** `up` reported a ready deployment whose cluster was draining, so every statement waited.
- **Cause:** The drain is in the gateways' store, which `down` keeps.
- **Fix:** `up` ends the drains of its clusters, which start empty, and keeps their groups and limits. If an external store is down at that time, the supervisor logs it and the drain stays.
- **Cost:** The supervisor opens the store once before the gateways start; not timed.
- **Test:** `LocalDeploymentStateIT.endsTheDrainOfAnEarlierDeployment`.
