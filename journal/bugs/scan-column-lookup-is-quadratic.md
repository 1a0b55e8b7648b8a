# Planning was quadratic in the columns of a scan

- **Found by:** The developer of the file connectors.
- **Symptom:** `SELECT *` of 50,000 columns could exceed the planning time limit.
- **Cause:** `ScanNode.getColumn` searched a list.
- **Fix:** The outputs of a scan have a hash index.
- **Cost:** One hash table for each scan in a plan.
- **Test:** `ScanNodeTest`.
