# A PostgreSQL inet value gains a prefix length

- **Found by:** An independent tester of the PostgreSQL connector.
- **Symptom:** `10.0.0.1` was read as `10.0.0.1/32`, so an equality found no row.
- **Cause:** Unsupported types were cast to `text`, and that cast is not always the type's output function.
- **Fix:** They are read with `format`.
- **Failed attempts:** None.
- **Cost:** None measured.
- **Test:** `PostgresCatalogIT.readsAnUnsupportedTypeAsItsClientsDo`.
