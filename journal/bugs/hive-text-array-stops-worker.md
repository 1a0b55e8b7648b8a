# A large array in a text row stopped a worker

- **Found by:** An independent tester of heap exhaustion.
- **Symptom:** Two queries on Hive text or JSON rows of 30 MB, each one array of empty structs, made a worker of 1 GB exit.
- **Cause:** A row's bytes were bounded, but one byte can stand for a whole struct.
- **Fix:** `NestedValueCounter` fails the query above one nested value for each 512 bytes of the heap, in both SerDes and in JSON Lines files.
- **Failed attempts:** None.
- **Regression:** An independent tester of the connectors found that a row of 350 kB, with 15,000 objects that each have 2 of 151 keys, was refused on a worker
  of 1 GB. An absent field counted as a value, and a present one twice. A null field now counts as half a value, which is about its share of the heap
  (estimated from the object sizes, not measured). `NestedValueCounterTest` shows it. Another tester then found that this change no longer counted the fields of a
  null struct, so that a row of 7 MB exhausted the heap. All three decoders now count them (`TextOrderTest.countsTheFieldsOfANullStructAsNestedValues`).
- **Not covered:** A batch is bounded by its text, so many rows that are each just below the limit can still fail their query for lack of heap.
- **Cost:** An array of several million elements needs a worker of several GB.
- **Test:** `HiveCatalogTest.refusesARowWithMoreNestedValuesThanTheHeapAllows`.
