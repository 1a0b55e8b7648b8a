# An error response marked a result as read

- **Found by:** a reader of the code.
- **Symptom:** A page that was unreadable for a while ended its client with an error, after which a detached result could be freed for
  space. The first of two readers to end also ended the drain's wait for the other.
- **Cause:** Any last response counted as the end of the result, and all readers shared one flag.
- **Fix:** Only the successful end marks a result as read, and the log counts the readers.
- **Cost:** See [drain-forgets-readers](drain-forgets-readers.md).
- **Test:** `ResultDeliveryTest.onlyTheSuccessfulEndMarksAResultAsRead` and `UnreadResultTest.secondReaderCountsUntilItIsIdle`.
