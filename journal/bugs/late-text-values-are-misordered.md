# Values beyond the bytes that inference reads were ordered as text

- **Found by:** A developer, reviewing the [check of text order](unambiguous-notations-refused.md). An independent tester of the connectors then found two
  small files with the same result: a year in London, which starts at `+00:00`, and a column with exactly one value in its first 50,000 rows.
- **Symptom:** `max` of a CSV or JSON column gave 9 for 9 and 10 after 64 MB of `NA`, and `ORDER BY` interleaved the hours of two offsets. Conversely, a
  large file with only `+03:00` could be neither ordered nor copied, because some zone leaves that offset in winter.
- **Cause:** Planning alone decided whether a column may be ordered, from a part of the rows. It had to accept or refuse all the others unseen.
- **Fix:** A `varchar` part without ordinary text in the inspected rows has an unverified order. `TextOrderChecker` finds those that a statement orders or
  copies, and their splits carry the state of the inference. `OrderVerifier` continues it, and fails with `TYPE_MISMATCH` at a value that would have
  changed the decision, unless the file has ordinary text in that column. The guess about daylight saving time is gone. The error of a row that an
  access rule hides is deferred like that of any unreadable value.
- **Failed attempts:** Failing every read at the late value refused ordinary files, and so did refusing the order of every such column in advance.
- **Regression:** An independent tester found that one late offset in a nested field was refused in a file of 4 MB, since inference read on only for an empty
  top-level column. It now does for an empty field too (`TextOrderTest.ordersTheLateTimestampsOfANestedFieldThatHaveOneOffset`), at the cost of that search.
- **Limits:** A split cannot count the values of the others, so one late number among markers fails, although a small file needs two. If the inspected
  rows have no value at all, a local offset fails too. [A later fix](text-forms-conflict-between-splits.md) compares the splits with each other.
- **Cost:** Only statements that order or copy such a column pay. `max` of 2,000,000 timestamps in UTC took 0.59 to 0.67 s, and 0.45 to 0.52 s as `max(z || '')` without the
  check (five alternating runs, one worker, all processes on 4 cores of a shared machine). It took 1.7 s before the check skipped values that differ only in digits.
  A split that meets a number in a text column reads its file up to the first ordinary text.
  The splits have a new component, within the format `plan` 6.
- **Test:** `LateTextOrderTest`, and `UnreadableHiddenValueTest.valueThatWouldBeMisorderedFailsOnlyForItsUser`.
