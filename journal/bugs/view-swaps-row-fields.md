# A view or an INSERT swapped the fields of a row

- **Found by:** An independent tester of release 0.2.0.
- **Symptom:** After a new JSON file or an ALTER changed the order of a row's fields, a view returned each value under the other name, and
  INSERT stored it there.
- **Cause:** Both converted rows with CAST, which is positional.
- **Fix:** `StoredValues` matches fields by name at every level. A view whose field names differ is stale. An assignment is positional only
  if no name is displaced.
- **Cost:** Assignment by name differs from Trino. Rows that share only some names, at other positions, need a cast.
- **Test:** `writes/6-stored-types.test`.
