# A detached write that had failed or was canceled in the gateway's queue committed later

- **Found by:** An independent tester of the fixes for cancels and detached statements. It was a regression of those fixes.
- **Symptom:** During an outage of the store, a waiting detached INSERT failed with `GATEWAY_STORE_UNAVAILABLE`, or its cancel got status 503, which Java clients ignore. It committed after the outage.
- **Cause:** An earlier poll had stored the request to start it. The error and the cancel were recorded nowhere.
- **Fix:** A gateway that knows the statement keeps it waiting. One that cannot read it says in the error that the outcome is unknown. A cancel that the store fails stays in the gateway's memory, which applies it before it dispatches or starts the statement. A cancel that reaches neither a leader nor the store is now kept in memory too.
- **Open:** Such a cancel is lost if that gateway stops during the outage, and another gateway can start the statement before it is applied.
- **Test:** `StoreFailureTest`, where `aCancellationDuringAnOutageSurvivesARestart` is expected to fail.
