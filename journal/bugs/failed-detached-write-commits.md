# A detached write that had failed or was canceled in the gateway's queue committed later

- **Found by:** An independent tester of the fixes for cancels and detached statements. It was a regression of those fixes.
- **Symptom:** During an outage of the store, a waiting detached INSERT failed with `GATEWAY_STORE_UNAVAILABLE`, or its cancel got status 503, which Java clients ignore. It committed after the outage.
- **Cause:** An earlier poll had stored the request to start it. The error and the cancel were recorded nowhere.
- **Fix:** A gateway that knows the statement keeps it waiting. One that cannot read it says in the error that the outcome is unknown. A cancel that the store fails stays in the gateway's memory, which applies it before it dispatches or starts the statement. A cancel that reaches neither a leader nor the store is now kept in memory too.
- **Second fix:** Such a cancel was lost if its gateway stopped during the outage. It is now in the data directory. After an outage, every gateway delays the starts of waiting detached statements by 10 s, so that the others apply their cancels first.
- **Third fix:** If that gateway stayed down, another started the statement. The cancel now also goes to every cluster's log as a [tombstone](older-store-repeats-detached-write.md). Its key covers the request's slug and user, because the gateway may be unable to authorize it. The gateway that dispatches the statement sends the keys of the authorized cancels with it.
- **Open:** A cancel that reaches neither the store nor a leader before the statement's registration is only on its gateway's disk, and gets status 503. The other gateways cannot tell that gateway's death from the death of one without a cancel, so they would have to hold every waiting detached statement until it returns.
- **Cost:** Waiting detached queries start 10 s after an outage of the store.
- **Test:** `StoreFailureTest`.
- **Closed later:** With [one owner](../one-owner.md), a waiting statement never starts without its client, and the logs confirm a cancel during an outage of the store.
