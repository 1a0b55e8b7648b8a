# Clear CSV headers were refused

- **Found by:** An independent tester of the fixes of file tables, on real clusters. 0.2.0 did not show it.
- **Symptom:** Files with the headers `id,weight,20ft`, `depot,08:00` or `a,b,,` and others needed a declaration.
- **Cause:** Each new check decided on one cell and ignored contrary evidence.
- **Fix:** A word over numbers, or in lower case over capitalized values, outweighs the format of another name. `NA` is not a name, a row in the fixed-width format of all others is data even if it is the header in another case, and a short row is refused only if it could end in all the trailing delimiters.
- **Cost:** As in 0.2.0, a first data row with such a word and no number is taken for the header.
- **Test:** `TextMisreadTest`.
- **A title of one word is ambiguous:** `Depots`, an empty line, `Name;City` and `A;Leeds` are also the bytes of one column `Depots` with a NULL and two values. No reader can tell
  them apart, so either guess returns wrong rows for the other file. The error names the line and the remedy, which is the right result, so a test of it
  replaces the expected failure. A spreadsheet pads such a title with delimiters, and that file is read.
