# Numbers and dates in a spreadsheet's format are ordered as text

- **Found by:** An independent tester of CSV files.
- **Symptom:** `1250,5` sorted before `7,25`, and `31.12.2023` after `19.04.2024`.
- **Cause:** Inference fell back to `varchar`, and kept no reason.
- **Fix:** `LocalNotations` records that a column has only numbers or dates. `TextOrderChecker` follows such a column through the plan, and refuses
  each use of its order with the cause and the declaration.
- **Failed attempts:** None was run. Refusing every read would break the documented `CAST(replace(...))`, and `SELECT *`. Converting the values would
  guess between day and month.
- **Still open:** A row of units is still a row, as the manual says.
- **Cost:** Up to five regular expressions for each inspected cell, until its column has ordinary text; not timed.
- **Test:** `TextOrderTest`.
