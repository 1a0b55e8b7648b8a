# The cancel of a resumed read was confirmed by the URL of `attach_query`

- **Found by:** An independent tester of the client protocol.
- **Symptom:** A client canceled a failed read that had been resumed, and got status 204 while the resumed run continued. The URL of the queue and the first URL of a moved read had the same fault.
- **Cause:** These URLs become a cancel by ID, whose status 409 the gateway took for a finished read unless the statement had a change. [The earlier fix](cancel-of-resumed-query-misleads.md) covered only the URL of a page.
- **Fix:** The leader's refusal has the header `X-Bobbin-Successor-Id`, and one function converts the reply for all three URLs. Such a cancel also gives the warning `CANCEL_TOO_LATE`, as it does for a write.
- **Failed attempts:** None.
- **Cost:** One header, which earlier gateways ignore. A cluster of an earlier release does not send it, so the status stays 204 until its upgrade.
- **Test:** The three cases of `ResumedReadCancelTest` failed before the fix.
