# A RANGE bound wrapped at midnight or was rounded

- **Found by:** An independent tester of SQL and the connectors.
- **Symptom:** With `INTERVAL '1' HOUR PRECEDING`, times before 01:00 had empty frames. With `0.5 FOLLOWING`, a `decimal(38,0)` key had the next integer in its frame.
- **Cause:** `FrameAnalyzer` computed the bound with ordinary arithmetic.
- **Fix:** A time is compared as a timestamp, and decimals keep the larger scale.
- **Cost:** A key or an offset that needs over 38 digits at that scale overflows, as `1 PRECEDING` does over `decimal(38,38)`. Results differ from those of Trino 483, which fails or has the same defect.
- **Test:** Four cases at the end of `rewrites.test`.
