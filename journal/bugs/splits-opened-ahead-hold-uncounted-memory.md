# Splits that were opened ahead held memory that nothing counted

- **Found by:** An independent tester of object storage, by reading `ReadAheadSource`.
- **Symptom:** A task opens up to 48 splits ahead, within a limit on their stored sizes. In the tests, opening one Iceberg split allocated 38 MB for its
  equality deletes, and opening one CSV split 117 MB for a first row of 16 MB. The exhaustion of a worker's heap was not run.
- **Cause:** Opening loaded the keys of the split's equality deletes, which may take an eighth of the heap, and the first rows of a CSV file. Neither
  is part of the split's size.
- **Fix:** The keys are loaded when the split's first row needs them. A text split that meets a row of over 512 kB while it is opened is opened again at
  its first read. An ORC stripe's footer has a few entries for each column, and stays as it is.
- **Failed attempts:** None.
- **Cost:** The read of an uncached equality delete file no longer overlaps with the previous split. Not timed.
- **Test:** `DeleteFileTest.openingASplitLoadsNoEqualityDeletes` and `TextFormatTest.openingASplitHoldsNoLargeRow`.
