# A view returned a row field under another name

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** After `DROP COLUMN amount.gross` and `ADD COLUMN amount.tax`, the view's `amount.net` was the tax.
- **Cause:** The staleness check compared only top-level names.
- **Fix:** `ViewAnalyzer.findResultType` requires the same field names at every level.
- **Cost:** A view whose row fields were renamed is stale, and must be created again.
- **Test:** `writes/6-stored-types.test`.
