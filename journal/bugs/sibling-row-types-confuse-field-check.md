# The check of displaced fields confused the row types of one column

- **Found by:** An independent tester of the core.
- **Symptom:** For `row(sender row(id, name), receiver row(name, id))`, a write in the order of the column was refused. For other such columns, a swapped row was stored.
- **Cause:** The destination of a coerced row was guessed from its field names.
- **Fix:** The outermost row is compared with each part of the column that its types fit, and its fields only with the fields that store them.
- **Cost:** A lone row that fits two parts of different orders still needs a cast.
- **Test:** `CombinedRowsTest.nestedRowIsComparedWithTheFieldThatStoresIt`.
