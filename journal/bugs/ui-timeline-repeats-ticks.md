# A zoomed timeline repeated its tick labels

- **Found by:** An independent tester of the web UI.
- **Symptom:** 4 s of a 5-minute query had "3.6 min" six times.
- **Cause:** The precision of a label depended on its value, not on the distance between ticks.
- **Fix:** If labels would repeat, `formatTicks` uses seconds with enough digits.
- **Cost:** None.
- **Test:** `WebUiIT.zoomedTimelineHasDistinctTicks`.
