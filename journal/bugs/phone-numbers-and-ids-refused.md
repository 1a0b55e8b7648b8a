# Telephone numbers, long IDs and versions could not be ordered or copied

- **Found by:** An independent tester of [the wider check of text order](text-order-check-misses-plain-values.md), which caused most cases.
- **Symptom:** `TYPE_MISMATCH` for IDs of one width between 2^63 and 2^64, for `+48 600 123 139`, and for the partition keys `23.10.12` and `1.100.200`.
- **Cause:** Every unsigned 64-bit integer was a cause, groups of three digits were an amount, and a key had the notations of a cell.
- **Fix:** Such integers are a cause only beside numbers of another width. Telephone numbers are codes, which are amounts only beside other numbers. A
  partition key of versions is text if their order is also right for dates and grouped digits.
- **Failed attempts:** Taking every such key, and `+9 500 000`, for text misordered amounts and the dates `31.12.23` and `01.01.24`, as an independent
  tester showed. The tests of refusals in both classes below have those values.
- **Cost:** The format `plan` 6 has new constants.
- **Test:** `TextOrderTest.ordersOrdinaryText` and `PartitionOrderTest.ordersAKeyThatIsTextOrInOrder`.
